# A repeated `--part` deleted the steps of a whole export

Case `review-repeated-part-deletes-steps`. Found by a tester, which is a model.

- **How it showed:** Both parts exited 0, and the manifest listed a `steps.parquet` that was gone.
- **Cause:** `withdraw` ran without the common lock.
- **Fix:** Only the process whose turn it is changes anything outside `unfinished`. See `journal/outputs-own-only-their-kind.md`.
- **Test:** `ParquetExportTest.aRepeatedPartLeavesTheStepsWhileItIsNotItsTurn`
- **Cost:** None.
