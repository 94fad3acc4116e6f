# Files with future dates made the store evict all new entries

A lead of a tester, which is a model. It has no case.

- **How it showed:** In a full store whose files were dated a year ahead, each sweep deleted the new entries. A model that had just been checked was computed again.
- **Cause:** A sweep keeps the files with the latest dates.
- **Fix:** A sweep dates such files anew, behind the newest others that fill half of the room. Taking them for the oldest would have cost the newest entries after a small step back of the clock.
- **Test:** `FolderStoreTest.valuesDatedByAFastClockMakeRoomForNewOnes`
- **Cost:** None.
