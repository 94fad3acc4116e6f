# A second recovery on another node never calls the first one's crashed founder (open)

Case `picket-failed-founder-never-called`, found by a tester that is a model. It is a form of the known issue of two runs that name different nodes.

- **How it shows:** The founder crashes with the new generation in place, and the operator recovers on another node. The founder boots again, and leads a second catalog.
- **Cause:** The fenced member knows the founder, but its look passes on only the generation.
- **Changed:** The message advised to run again "with or without that node". It and the manual now say to start that node and repeat the same words, or else to move its `DATA/catalog` away.
- **Why it is open:** A look's reply has no field for the fence's nodes. Its `callers` may be another cluster's, so they must not enter the roster.
- **Test:** `RecoveryFenceTest.aRecoveryOnAnotherNodeRemembersTheDeadFounder`, expected to fail.
