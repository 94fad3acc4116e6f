# An export that needed the earlier one's room filled the disk

Case `breakout-replacing-export-fills-disk`. Found by a tester, which is a model.

- **How it showed:** With 95% of an export's size free, replacing it failed. This was a regression from the fix of `reports-refused-export-deletes-earlier`.
- **Cause:** Whether the earlier export had to go was decided once, by an estimate that is 5 to 14% too low. Old files with the names of finished drafts were not counted as room either.
- **Fix:** If the disk fills, the export decides again, by the real size of what it has written, and goes on with its finished stretches.
- **Test:** `ParquetExportTest.anExportThatOutgrowsItsEstimateTakesTheRoomOfTheEarlierOne`
- **Cost:** None.
- **Undone:** An earlier export could still be [deleted in vain](export-lost-to-low-estimate.md), which is worse.
