# A backup that was tried in a second folder barred the original

Case `public-up-calls-dead-copy-ready` broke in its set-up when a model ran all cases. No release has it.

- **How it showed:** A backup ran in another folder while the cluster was down. The original then waited for `catalog recover`.
- **Cause:** Both had one [note in memory](../notes-in-memory.md), so the original looked like an older disk.
- **Fix:** The note's name includes the folder's path. A run in another folder is then like one on another machine.
- **Test:** `NotebookTest.aRunOnABackupInAnotherFolderLeavesTheNoteAlone`.
- **Cost:** An older disk under another path is not noticed, as in 0.5.0.
