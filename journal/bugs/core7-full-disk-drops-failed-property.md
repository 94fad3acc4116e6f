# A failed property became undecided once later ones filled the disk

Case `core7-full-disk-drops-failed-property`, found by a tester, a model. It is a regression of 72be35f9, which judges the later properties after one has filled the disk.

- **How it showed:** A property failed in memory. The search went to disk, where that property found no room, and the result listed it as undecided.
- **Cause:** Of two answers so far, the one with more verdicts was kept. That was sound only while every judge took the claims in one order and passed over none.
- **Fix:** `Outcome.withVerdictsOf` keeps the verdicts of both, within a search and between the methods of a run.
- **Test:** `InterimVerdictsTest`, whose two tests failed before. A first test in the simulation did not have the move to disk, and was dropped.
