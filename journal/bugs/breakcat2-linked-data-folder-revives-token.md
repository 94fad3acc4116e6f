# A backup of the data folder made of hard links revived a token

Case `breakcat2-linked-data-folder-revives-token`, found by a tester that is a model.

- **How it showed:** `cp -al` made the backup and restored it. A token that was revoked in between worked.
- **Cause:** The register of marks is replaced by a rename, so the backup kept one that named its still genuine mark.
- **Fix:** A register that has other links is emptied once it has been replaced, and so believes nothing. That is one place, whereas marks would have to be made void wherever a copy grows old.
- **Test:** `BirthmarksTest.aRegisterInABackupOfHardLinksBelievesNothingOnceItsOriginalHasGoneOn`.
- **Cost:** That one file changes in such a backup. A trial start on the backup itself empties the original's.
- **Limit:** The node must have caught up once since the backup, with no crash between the two steps, and 0.5.0 wrote no register. Otherwise the links count as the original data folder, which is a known issue.
