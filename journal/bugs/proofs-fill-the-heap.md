# Proofs and walks filled the heap outside `--memory`

Cases `strain-proof-moves-fill-heap-and-end-node` and `daily-proof-fills-heap`. Found by the testers `strain` and `daily`, both models. The fixer, a model too, found the walks' part while measuring the others.

- **Showed:** A model of 1.3 kB ended its node, and a check of twenty machines ended without a result. On a row of 1,000 stations, the first walks took 2.5 GB.
- **Cause:** A search paid only for its large arrays and zones, and not for its moves, deadlines, renamings or sets of markings. The ladder kept every cover that it had built, and for each slice a boundary of every station.
  Each lead of a walk kept its own copy of that walk, which was charged only after the round.
- **Fix:** All parts of a search charge one `SearchMeter`. What the ladder remembers is in one `KeptWork`, which pays for it and forgets the oldest beyond an eighth of the memory. It knows a search by its key's digest.
  A slice has only its own stations' boundaries. A walk's records share their copies (`WalkPrefixes`), so that row takes 90 MB. See [what-proofs-pay-for.md](../what-proofs-pay-for.md).
- **Test:** `ProofBudgetTest.aSearchHoldsAboutWhatItHasPaidFor` and `.theRecordsOfALongLineShareTheirWalks`; `KeptWorkTest`.
- **Cost:** A proof that only fitted because it took the heap's spare room now needs more `--memory`.
