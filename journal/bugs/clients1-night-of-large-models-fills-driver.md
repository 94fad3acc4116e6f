# The files of waiting jobs filled a node, and small searches failed as "out of memory"

Case `clients1-night-of-large-models-fills-driver`, found by a tester that is a model.

- **How it showed:** Of 150 jobs with a PNML file of 20 MB, some failed for good on a node of 8 threads and 1 GiB.
- **Cause:** A node drove 16 jobs for each thread, whatever their size, and each holds its unpacked files.
- **Fix and test:** The weighed seats of [the leader's side of this mistake](clients1-restart-of-worker-ends-members.md).
