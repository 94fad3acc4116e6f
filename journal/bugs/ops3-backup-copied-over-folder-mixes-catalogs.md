# A backup that was copied over a later copy passed for one copy

Case `ops3-backup-copied-over-folder-mixes-catalogs`, found by a tester that is a model.

- **How it showed:** `DATA` was not emptied before a restore. The member served the backup's snapshot with the later group's log, and deleted the backup's unread log as merged. Or it crashed.
- **Cause:** `Copy` took the first folder of a log, whatever group its label named.
- **Fix:** A copy with the logs of two groups is mixed. A node does not start on one: it exits 2, says what to do, and changes none of the copy's files.
  One that is found among those set aside counts as damaged, so nothing is founded on it and it is never deleted. Only its latest log is merged.
- **Rejected:** Reading the label's log and going on. A later snapshot has another name, so it survives the copying, and nothing tells whose it is.
- **Wrong guess:** At first the start compared the logs with the label. A node whose reads hang then never started, as `RecoveryDiskTest` showed. So a backup that has no log, since it never ran, is not noticed.
- **Tests:** `RestoredCatalogTest.noMemberStartsOnABackupThatWasCopiedOverALaterCopy` and `DamagedLeftoverTest.aFolderWithTheLogsOfTwoGroupsIsNeverDeletedAsMerged`.
- **Cost:** That member stays down until the restore is repeated. No format changes.
