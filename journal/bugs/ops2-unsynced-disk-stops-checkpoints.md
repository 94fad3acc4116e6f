# A node whose disk no longer synced kept its work, and its search saved nothing

Case `ops2-unsynced-disk-stops-checkpoints`, found by a tester that is a model.

- **How it showed:** 80 s after `fsync` began to hang or fail, the node still had its part. Its death set the search back from 215 to 14 million states.
- **Cause:** The disk's probe only wrote to the page cache, and not where the checkpoints are.
- **Fix:** It syncs its file, in their folder.
- **Test:** `DiskWatchTest`.
- **Cost:** One sync on each node every 2 s.
