# A restore by the manual brought an old secret back

Case `restore-revives-old-secret`. Found by a tester, which was a model.

- **How it showed:** After a change of secret and a restore, the old secret worked again. The case has no script.
- **Cause:** Step 2 of the restore said to put the backup's connection file back.
- **Fix:** The steps now keep the present credentials, and take only the list of members from the backup's file. The code already allowed that.
- **Test:** None of its own: `ForeignCopyTest` starts copies under a new secret. The new steps were run once on real processes.
- **Cost:** None known.
- **What failed, or is left:** The program cannot stop an operator who puts the old file back. With every data folder emptied, nothing is left that has heard of the newer secret.
  `TokensTest.noOldSecretReturnsWithTheConnectionFileOfABackup` has that as a known issue.
