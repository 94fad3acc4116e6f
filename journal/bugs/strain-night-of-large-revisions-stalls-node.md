# A night of large revisions filled a node's heap

Case `strain-night-of-large-revisions-stalls-node`. Found by a tester that is a model.

- **How it showed:** A node with `--memory 500m` read 32 revisions of 160 modes at once. It then did little but collect garbage, and another owner's small jobs waited for minutes.
- **Cause:** The leader gives a node jobs by the bytes of their files, and the node read all that it was given.
- **Fix:** `LargeModels` lets a large job take its first step only while the models on the node weigh less than half of its heap. An owner without one may use the other half. The weight is the local check's (`ModelWeight`). A job asks only when it gets a thread, so nothing changes while there is room. Small models and overdue jobs never ask.
- **A wrong guess:** I first took a quarter of the heap, as the local check does. The case's revision weighs 445 MB and takes about 40, and a revision of a generated night weighs 42 MB. A quarter let only one of the case's revisions in on two cores.
- **Tests:** `LargeModelsTest`, and two in `ClusterJobTest`.
- **Cost:** A large revision that never ends keeps its room, so its owner's later ones wait for it. A generated night of 32 revisions on such a node took 24 s, and 23 s before (one run each, side by side on a busy machine).
- **Left:** The leader does not learn the weights. The first readings on a node begin before any is weighed. A full heap in `JobDeciders.launch` still ends a job's deciders.
