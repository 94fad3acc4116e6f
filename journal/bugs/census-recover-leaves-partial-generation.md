# A recovery that broke off left a part of its generation on the disk

A lead of a tester, shown by a fixer; both are models. It was shown only in a test.

- **How it showed:** The folder of the new generation stayed for good, and each further try left another. None counted as a copy, but each could be as large as the catalog.
- **Cause:** The generation was written in place, under a number that the next try does not use.
- **Fix:** It is written to `DATA/catalog/draft` and then renamed. A draft is deleted on a failure, before the next try, and once the member has caught up.
- **Test:** `CatalogFolderTest`. Folders that are there already stay, since one without `group` may also be a damaged backup.
