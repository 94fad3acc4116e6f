# A revoked token returns if the backup is the original folder

Case `break2-original-as-backup-revives-token`. Found by a tester, which is a model.

- **How it shows:** The operator of a catalog of one member moves `DATA/catalog` aside as the backup, and runs on a copy of it. A token is revoked. Later he empties `DATA` and moves the backup into it. The token gets 200.
- **Control:** If the backup is restored by `cp -a`, the token gets 401.
- **Cause:** A move within a file system keeps the `Birthmark` genuine, and no node had the original in reach to make its mark void. That the data folder is new is not held against a marked copy.
- **Fix:** The mark of a copy in a data folder that no node has used is made void. An original that is moved back into a folder which was not emptied is still believed, like a snapshot of the whole disk.
- **Test:** `UpgradeMarksTest.aCopyThatIsMovedIntoAnEmptyDataFolderIsNotBelieved`, which failed before.
- **Cost:** Moving the present catalog into a new data folder ends its tokens too.
