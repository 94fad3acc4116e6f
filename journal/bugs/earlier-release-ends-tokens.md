# One start of 0.5.0 on an upgraded catalog ended all tokens

Found by a tester that is a model. It has no case.

- **How it showed:** 0.5.0 crashed on a record of version 6. The next start of 0.6.0 refused every token.
- **Cause:** Both wrote labels of version 3. So 0.5.0 founded a group before it read any record, and that copy had no birthmark, like a backup.
- **Fix:** Labels have version 4. 0.5.0 now stops at the label, says so, and changes no copy.
- **Test:** `CatalogFolderTest.aReleaseWithoutBirthmarksStopsAtTheLabel`. The real 0.5.0 was tried before and after.
- **Cost:** A raised version. Going back has always needed the backup.
