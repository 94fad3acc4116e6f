# catalog-copy-without-group-deleted: a copy whose group file was lost or could not be seen was deleted

- **Found by:** a model that read the code; it was a lead without a case.
- **How it showed:** With `group` deleted, a sole member had no copy, and the next join or `recover --start-empty` deleted its folder.
- **Cause:** A copy existed only if `Files.exists` found its group file, and `CatalogFolder.emptyCopy` deleted whatever was in the way.
- **Fix:** A copy with a log exists without its group file, as a damaged one, and `recover` keeps it whole. Errors pass. Anything else in the way is
  set aside.
- **Test:** `DamageTest.theOnlyMemberIsRecoveredWholeWithoutItsGroupFile`.
- **Cost:** None.
