# `catalog recover` took a copy that was only formed for a real one

Found by a tester, which is a model, from reading.

- **How it showed:** A member was wiped and formed again while the others were down. The command needed no `--start-empty`, said that it had kept that copy, and superseded the whole ones.
- **Cause:** Any copy with a log counted, and `cluster form` writes one entry.
- **Fix:** Such a copy is no source: the command refuses without `--start-empty`, and with it reports an empty catalog.
- **Test:** `CatalogAdminTest.aCopyThatWasOnlyFormedCountsAsNone`.
- **Cost:** A new cluster that never had a leader also needs `--start-empty`.
