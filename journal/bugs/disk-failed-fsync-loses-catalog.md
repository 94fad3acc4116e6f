# disk-failed-fsync-loses-catalog: half a second of write errors and a later reboot lost the whole catalog

- **Found by:** the tester `disk`, a model.
- **How it showed:** Three members on one loop device met EIO, restarted their runs and went on. After an orderly remount all three set their copies
  aside.
- **Cause:** After a failed sync Linux keeps the pages as clean and reports the error once. The next run read the entry from the cache, synced with
  success, and took it for durable.
- **Fix:** `LogRenewal` writes every kept file of the log anew at every start: copy, sync, rename, sync the folder. A received snapshot is synced
  before it replaces the old one (`TableMachine.pause`), a failure after that ends the run, and a start syncs the snapshot's folders before it deletes
  anything. `RunFolders.sync` had the same mistake for checkpoints, and now rewrites a file whose sync has failed.
- **Test:** `IoErrorTest.aStartTrustsNoFileOfTheLogThatItHasNotWrittenItself`, `FileServerTest.aFileWhoseSyncHasFailedIsWrittenAnewByTheNext`.
- **Cost:** A copy of the log at each start, mostly under 16 MiB, and room for one file of 5 MiB. A sole member without that room serves nothing until
  it has it. No format.

Writing over the file in place would need no room. It was not tried: a file system need not map a block again whose first write failed.
