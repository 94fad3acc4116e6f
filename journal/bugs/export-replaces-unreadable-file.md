# An export replaced another program's unreadable Parquet file

No case. Found by the fixer of [the bug before](export-replaces-file-of-equal-size.md), which was a model.

- **How it showed:** Another program's damaged or unfinished Parquet file, under the name of a listed table, was replaced.
- **Cause:** Without a footer, `PAR1` or 64 zeros at the start passed for proof. Every Parquet file begins so.
- **Fix:** The manifest and the receipts note each table's first 32 bytes, which hold the sizes and the checksum of its first page. A file without a footer must begin with those, or be nothing but zeros of the listed size.
- **Not chosen:** An extended attribute stays when another program writes into the file. A mark before the first page is unusual in Parquet, and might trouble readers. A comparison with the new draft refuses only at the end, and cannot serve another graph.
- **Tests:** `ParquetExportTest.anotherProgramsUnreadableFileUnderAListedNameStays`, which was a known issue, and `aDamagedTableIsReplacedOnlyIfAnExportWroteIt`.
- **Cost:** The manifest has version 2 and the receipts 3, so an earlier export is written anew. A table without a footer must be deleted by hand if 0.5.0 wrote it, if its start is damaged too, or if it is the steps of an unfinished export.
