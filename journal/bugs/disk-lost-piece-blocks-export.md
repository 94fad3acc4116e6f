# One lost piece blocked every export of a graph

Case `disk-lost-piece-blocks-export`. Found by a tester, which is a model.

- **How it showed:** Exports failed however often the graph was computed again.
- **Cause:** Pieces had random names, and the member had kept the old head. A head was also published if a piece had failed.
- **Fix:** Pieces are named by their value's digest, a reader whose head leads nowhere asks for the latest, and a failed piece ends the write.
- **Test:** `PiecewiseStoreTest.storingAValueAgainMendsItForAReaderWithTheEarlierHead` and `aValueWhosePieceIsRefusedReplacesNothing`
- **Cost:** One SHA-256 of each large value. The format is the same.
