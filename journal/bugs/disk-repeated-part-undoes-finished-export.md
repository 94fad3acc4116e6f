# A paused `--part` undid a finished export

Case `disk-repeated-part-undoes-finished-export`. Found by a tester, which is a model.

- **How it showed:** A repeat of one part was paused while another completed the folder. It then deleted the manifest.
- **Cause:** The last part deleted the receipts and the file of locks while another process held a lock there.
- **Fix:** `unfinished` stays until the last process leaves, and a process reads the manifest again in its turn. See `journal/outputs-own-only-their-kind.md`.
- **Test:** `ParquetExportTest.aRepeatedPartLeavesWholeWhatAnotherHasCompletedMeanwhile`
- **Cost:** A part that starts waits while another is placing its files.
