# breaknote-second-upgrade-stalls: a second upgrade stalled after going back

- **Found by:** the tester `breaknote`, a model.
- **How it showed:** Upgrade, go back by the manual, work, and upgrade again without a restart of the machine. `cluster up` exited 3, and the log called the latest disk older.
- **Cause:** Earlier releases erase no note, and the first upgrade's group outranks theirs.
- **Fix:** The note holds the latest date of its writes. It does not count against a data folder that only earlier releases have used, if that holds a later write. A folder from before the first upgrade still waits.
- **Test:** `NotedWritesTest.aSecondUpgradeGoesOnFromWhatTheEarlierReleaseHasWrittenSince`.
- **Cost:** None.
- **What remains:** If the earlier release has written nothing after the restore, its catalog is that of an older disk, and needs `catalog recover`.
