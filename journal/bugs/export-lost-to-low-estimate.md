# An earlier Parquet export was deleted for one that did not fit

The rest of case `breakout-replacing-export-fills-disk`. Found by its fixer, a model.

- **How it showed:** If the estimate of the new files fitted in the earlier export's room but the real files did not, the user was left with neither.
- **Cause:** A guess decided a deletion.
- **Fix:** Before it deletes anything ahead of time, the export makes its missing files without keeping them, and counts their blocks.
- **Test:** `ParquetExportTest.anExportThatCannotFitLeavesTheEarlierOneThoughItsEstimateFits`. Its stand-in for a full disk, and that of `anExportThatOutgrowsItsEstimateTakesTheRoomOfTheEarlierOne`, now fails only writes to files.
- **Cost:** An export that needs the earlier one's room takes up to twice as long. Another program can still fill the disk after the deletion.
- **Rejected:** Never deleting early is simpler, but refuses exports that 0.5.0 wrote.
