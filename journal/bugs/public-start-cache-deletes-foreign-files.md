# Making the start cache deleted the user's files

Case `public-start-cache-deletes-foreign-files`. Found by a tester, which is a model.

- **How it showed:** All that was older than 30 days in the folder `cache` was deleted.
- **Cause:** Age and place counted as ownership. So it was for `*.partial` in the store, any folder in `checkpoints`, and the folder `warm-up` of a node.
- **Fix:** A start cache has a marker file, and only marked folders go. The store and `RunFolders` look at how a file begins. The warm-up uses a new, marked `ScratchFolder`.
- **Test:** `LauncherTest.makingTheStartCacheDeletesOnlyOldStartCaches`, `FolderStoreTest.aSweepSparesFilesThatNoStoreHasWritten`, `ForeignRunFoldersTest`, and `WarmUpTest`, which had demanded that an unmarked folder be deleted.
- **Cost:** Start caches of earlier releases have no marker, and stay. So does a run all of whose files have a damaged header.
