# An export overwrote a user's file that had the name of one of its tables

No case. Found by the fixer of the exports, which was a model.

- **How it showed:** A file that had been put in place of a listed table was replaced by the next export.
- **Cause:** Any file that the manifest or a receipt listed counted as a damaged table.
- **Fix:** It counts as one only if it has the listed size, or begins as a Parquet file and does not end as one. Anything else is refused.
- **Test:** `ParquetExportTest.aUsersFileInPlaceOfAListedTableStays`. `aTableThatIsCutShortOrPaddedIsWrittenAgain` guards the other side.
- **Cost:** A table that has lost both its start and its size must be deleted by hand. So must the steps of an unfinished export if their footer is damaged.
- **Left:** A user's file of exactly the listed size, or a broken Parquet file, cannot be told from damage.
