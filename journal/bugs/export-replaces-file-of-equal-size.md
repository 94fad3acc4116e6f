# An export replaced a user's file of a listed table's size

A lead without a case, from a tester that is a model.

- **Showed:** Any file under a table's name was replaced if it had the size that the manifest listed.
- **Cause:** The size alone passed for proof of a damaged table.
- **Fix:** Such a file must also begin as a Parquet file does, or with zeros, and have no footer that can be read.
- **Test:** `ParquetExportTest.aUsersFileOfAListedTablesSizeStays`.
- **Cost:** A table that is damaged at both ends, or just in its footer's key, is refused until you delete it.
- **Left:** Another program's Parquet file that is itself unreadable, under the name of a listed table, was still replaced, until [a later fix](export-replaces-unreadable-file.md).
