# DuckDB read two columns as one

Case `reports-parquet-case-twins-misread`. Found by a tester, which is a model.

- **How it showed:** For places `open` and `Open`, both names gave the first column.
- **Cause:** Columns had the names of their places, and DuckDB and Spark ignore case.
- **Fix:** All such twins get a number, as in `v.Open#1` and `v.open#2`, and the export names them. The digest covers those names, so an earlier export is written again.
- **Test:** `ParquetCommandTest.placesThatDifferOnlyInCaseCannotBeReadForEachOther`
- **Cost:** Scripts that read such columns need the new names.
- **What failed or was set aside:** Renaming only the second twin would still give the first column for its old name, without an error.
