# A full disk cost a search the work since its checkpoint

Left open by `sched-full-disk-keeps-its-work`, and noted by its fixer, a model.

- **Cause:** A first node, or one of a spread search, leaves only by a checkpoint, and each node wrote its part to its own disk first.
- **Fix:** A file that the disk refuses to write or to sync goes to two other machines instead. So the search is suspended, and no longer interrupted.
- **Tests:** `NodeExplorerTest.aNodeThatCannotWriteSavesItsStatesOnTwoOthers`, and `SavedWorkTest.aSearchLeavesANodeWhoseDiskIsFull`, which now demands all states. On three processes, a spread search without any checkpoint went on from all its 8.4 million states.
- **Cost:** Such a file crosses the network three times. Without two other machines that have room, no checkpoint can be durable, and the work is still lost.
- **What failed:** After a plain suspension, a spread search got the full node again. It now counts as a fault.
