# A damaged receipt gave a wrong table of steps

Case `disk-damaged-receipt-exported-as-whole`. Found by a tester, which is a model.

- **How it showed:** One flipped bit put a transition that the model lacks into `steps.parquet`, under a valid manifest.
- **Cause:** Receipts had no checksum. A manifest's numbers were not checked either.
- **Fix:** A receipt ends with a checksum, and a damaged one's stretch is written again. A manifest's numbers must agree with each other and with the graph.
- **Test:** `ParquetExportTest.noFlippedBitOfAReceiptIsBelieved` and `eachWrongNumberOfAManifestIsMended`
- **Cost:** Receipts have version 2, so an export that 0.5.0 left unfinished starts again.
