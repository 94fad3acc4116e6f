# An earlier Parquet export was deleted for one that did not fit

Cases `newuser-export-mismeasures-steps` and `newuser-export-deleted-frees-nothing`, and the rest of `breakout-replacing-export-fills-disk`. Found by a fixer and a tester, both models.

- **How it showed:** On a disk that could not hold both exports, the user was left with neither.
- **Cause:** A guess decided a deletion.
- **What failed:** Measuring the new files first. A tester broke that twice: the table of steps is larger than assumed, and deleting an open or linked file frees nothing.
- **Fix:** Nothing is deleted until the new export is written. Where room is short, a note tells the user to delete the earlier one.
- **Test:** `ParquetExportTest.anExportThatCannotFitLeavesTheEarlierOneThoughItsEstimateFits`, `anEarlierExportGoesOnlyForOneThatIsWritten`
- **Cost:** An export that fits only in the earlier one's room now fails, which 0.5.0 wrote. So `breakout-replacing-export-fills-disk` shows again, and the controls of the two other cases fail. The tests that demanded the early deletion now demand the opposite or are gone. Nobody else has checked that.
