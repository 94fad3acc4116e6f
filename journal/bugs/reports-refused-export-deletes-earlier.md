# A refused export had deleted the earlier one

Case `reports-refused-export-deletes-earlier`. Found by a tester, which is a model.

- **How it showed:** An export exited 3 for lack of room, and the earlier export was gone. An interruption also left neither.
- **Cause:** `ParquetExport` deleted before it looked at the room, and before it wrote.
- **Fix:** The earlier export goes only when the new files are written, or if they fit only in its room. See `journal/outputs-own-only-their-kind.md`.
- **Test:** `ParquetExportTest.anEarlierExportGoesOnlyForOneThatIsWrittenOrNeedsItsRoom`
- **Cost:** Both exports lie on the disk for a while. One whose estimate exceeds the free room and the earlier export together no longer gets the room of that export.
