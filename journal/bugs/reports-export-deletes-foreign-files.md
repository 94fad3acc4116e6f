# A Parquet export deleted the user's files

Case `reports-export-deletes-foreign-files`. Found by a tester, which is a model.

- **How it showed:** `states/1736400000000.parquet` and `steps.parquet` were deleted or replaced, and so was any folder `unfinished` with a file `lock`.
- **Cause:** Files were judged by their names.
- **Fix:** `ExportOwnership` reads the footer, at the start and again before deleting. See `journal/outputs-own-only-their-kind.md`.
- **Test:** `OutputsSpareFilesTest.anExportKnowsItsFilesByMoreThanTheirNames` and `aSoundParquetFileOfAnotherProgramStays`
- **Cost:** The footers of unlisted tables are read.
