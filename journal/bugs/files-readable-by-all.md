# files-readable-by-all: other users could read models and results

- **Found by:** the tester `disk`, a model. It was a lead.
- **How it showed:** The catalog's log had mode 644 in folders of mode 755. So had received snapshots, checkpoints and spilled states.
- **Cause:** Only files that `DurableFiles` wrote got mode 600.
- **Fix:** The folders `catalog`, `store` and `checkpoints` are made with mode 700, and an existing `catalog` is changed to it. Files of the log, of
  received snapshots and of runs get 600.
- **Test:** `PrivateFilesTest`, `FileServerTest.onlyTheirOwnerCanReadTheFilesOfARun`, `ReplicatedStoreTest.onlyItsOwnerCanReadAValue`.
- **Cost:** None. A backup already had to run as the owner or root.
