# A task that waited did not replace a lost copy of its checkpoint

Left open by `sched-lost-copy-not-made-again`, and noted by its fixer, a model.

- **Cause:** Only an attempt's coordinator mended a checkpoint.
- **Fix:** The leader gives such a run a *keeper*, a node that runs the same `CheckpointMender` without a search. It has a number among the attempts, and is heard only until one begins.
  Keepers are appointed when the usable nodes change, by a new leader, and every ten minutes. No checkpoint is mended while one of its files has no copy at all, since its entries would push older, whole ones out of the log.
- **Tests:** `SavedWorkTest.theCheckpointOfAWaitingTaskIsMendedToo` for the leader, `RecoveryTest.aLostCopyIsMadeAgainThoughNoAttemptFollows` for the keeper. On four processes, a suspended task had two copies again 4 s after a holder was killed.
- **Cost:** One more order, and a thread for each keeper. A file that is deleted on a healthy node can go unnoticed for ten minutes.
- **What failed:** At first every waiting run had a keeper. The further messages shifted the timing of `SchedulingTest.tasksThatDoNotFitSideBySideTakeTurnsOnMoreNodes`, and one task got a third turn. That bound seems to depend on the timing.
