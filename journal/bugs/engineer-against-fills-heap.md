# `--against` fills the heap

- **Case:** `engineer-against-fills-heap`.
- **Found by:** A tester, which is a model.
- **Showed:** A model of two states failed in 256 MB when it was compared.
- **Cause:** Each invariant was spelled with the full path of each of its 32,768 terms.
- **Fix:** `NetDigests` hashes each name once, and formulas from those hashes.
- **Test:** `ObligationsTest.anInvariantOfManyTermsWithLongPathsIsCompared`.
- **Cost:** None.
