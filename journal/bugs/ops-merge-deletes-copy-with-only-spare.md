# A merge deleted a copy of which only the spare snapshot was left

Case `ops-merge-deletes-copy-with-only-spare`. Found by a tester, which is a model.

**How it showed.** Five results were 404 for good, and the log said that all of the copy was in the catalog.

**Cause.** Without a snapshot, log or mark, the copy read as empty and intact.

**Fix.** Every reader of an unused copy mends it first. A copy without a snapshot is whole only if no file of data is left in it (`Salvage`). A folder with any such file counts as a copy, so a new one no longer replaces it.
A copy whose label was guessed is never deleted unread.

**Test.** `DamagedLeftoverTest` deletes or damages each of the 128 subsets of a copy's seven kinds of file.

**Cost.** A leftover's files are checksummed before it is merged, unless a founding has just done so.

**Kept.** A member that has caught up still deletes its damaged copy of the same group unread, if that copy's label is sound. A group's history does not fork.
