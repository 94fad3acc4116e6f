# A missing import was replaced by another file on the cluster

Case `clients-cluster-runs-other-import`, found by the tester `clients`, which is a model.

- **It showed:** `check --cluster` exited 0 where the local check exited 2.
- **Cause:** The collector left no trace of a failed import, and the reader fell back to the simplified name, which another sent file had.
- **Fix:** A failed import is sent as a link whose target is its cause (`ImportPaths.FAULT`), so the reader fails with the same words. Reading the code showed a second way to the wrong file: two files of different real folders could get names in one folder, and then shared link keys. A file now keeps a name only if that name's folder is its real folder.
- **Test:** `SourcesTest.aMissingImportIsNotReplacedByAFileOfTheSameSimpleName`, `filesOfDifferentFoldersKeepTheirOwnImports...`.
- **Cost:** No format changes: an earlier node takes the target for a file that was not sent. The fix is in the command, so an earlier command still has the bug on any cluster.
