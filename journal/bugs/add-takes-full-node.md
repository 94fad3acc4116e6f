# `catalog add` took a node with 20 MB free

A lead without a case, from a tester that is a model.

- **Showed:** The command succeeded, and the catalog then refused all jobs.
- **Cause:** Jobs need 48 MiB free on a majority, and the command did not ask the newcomer.
- **Fix:** `add` and `replace` ask first, and change nothing if it has less.
- **Test:** `CatalogAdminTest.aNodeWhoseDiskWouldMakeTheCatalogRefuseJobsIsNotAdded`.
- **Left:** The copy's own size is not counted, and a node that takes over 2 s to answer is not checked.
