# A lost second copy of a checkpoint was not made again after the count

Case `sched-lost-copy-not-made-again`, found by a tester that is a model.

- **How it showed:** 45 s after the holder of the copies was killed, a job that judged its properties still had all checkpoints on one node.
- **Cause:** Copies were looked at only as part of a new checkpoint, and only those of the log.
- **Fix:** `CheckpointMender` runs in every phase of an attempt. It asks the holders of the newest checkpoint what they have, 3 s after it and then ever again, less often in large groups. It copies the files that lack two holders which stay, and commits the checkpoint again with a further manifest.
- **Test:** `RecoveryTest.aLostCopyIsMadeAgainThoughNoCheckpointFollows`. `SimulationTest` holds mended checkpoints to the same rules as all others.
- **Cost:** Checkpoint files are of version 3. The mended files pass through the coordinator, and it keeps one copy of each.
- **Left:** A task that is suspended, or waits for nodes, has no coordinator. [A later fix](copies-of-a-waiting-task.md) covers that.
- **What failed:** At first a mended checkpoint could be committed while the owners were being brought to the cut for a new one, which ended the attempt with an internal error. `SimulationTest` found that on seed 1354, and `LostCopiesTest` too. A new checkpoint is now announced before its cut.
