# `cluster up` failed on a backup whose only member had been replaced since

Case `safe-up-fails-on-restored-former-member`, found by a tester that is a model.

- **How it showed:** After a restore with the newer connection file, `cluster up` ended with "node-2 did not become ready", and `catalog recover` found no copy and advised `--start-empty`.
- **Cause:** The file named only later members. The backup led alone, but nodes and commands look for the leader only through the file.
- **Fix:** If no listed member has a copy, `cluster up` adds the nodes that have one to the file. A node without a copy tells `recover` who has called it, and `recover` then names that copy and changes nothing.
  It does not go on from it, since a worker on another cluster's folder calls in the same way.
- **Tests:** `LocalClusterTest.aBackupStartsWithAConnectionFileThatNamesOnlyLaterMembers` and `RestoredCatalogTest.aBackupThatTheConnectionFileDoesNotNameIsNotTakenForLost`.
- **Left:** Nodes that are started by hand still need the backup's file, as the manual says.
