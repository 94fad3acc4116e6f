# A search that fitted its disk failed for lack of disk after one kill

Case `mending-dead-spill-fails-job`. Found by a tester that is a model.

- **How it showed:** A search on disk, with room for 1.4 times its states, lost its node once. Six attempts then ended with "the disk is nearly full too".
- **Cause:** The killed process's `spill-*` files stayed until the next checkpoint. And the checkpoint that follows a fault had to share the disk with the states of every later attempt, since nothing gave up the newest one.
- **Fix:** A node deletes the spill files of a run's earlier attempts when it admits a later one, which ends them anyway. A local check deletes those of every run whose lock it can take. The last try that the failure budget allows, and a local check's only one, gives up all checkpoints when the disk is full, and starts over without saving.
- **Why only the last try:** My first plan was to give the checkpoint up at once. That would destroy hours of work where the scheduler can leave out a node with a small disk, or where the disk is full only for a moment. So the scheduler says which try is the last (`AttemptSpec.lastTry`).
- **Why through the log:** A sweep must be harmless however late it arrives, and a later attempt may stand on the newest checkpoint. So an empty entry first gives up those before it, which the log refuses to a fenced attempt. That entry does not renew the failure budget.
- **Tests:** `OlderCheckpointsTest`, `LocalExplorerTest.theStatesThatKilledChecksLeftOnDiskAreDeletedButNoCheckpointAndNothingInUse`, `NodeDiskTest.onlyTheAttemptAfterWhichAFullDiskFailsTheJobMayGiveUpItsCheckpoints`.
- **Cost:** A search that fits no disk runs once more from the start before it fails. On a cluster, five tries from the checkpoint come before the one that starts over. A fault in that one costs all its work. One more field in a message.
