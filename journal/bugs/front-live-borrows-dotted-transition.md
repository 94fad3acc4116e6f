# `live load` borrowed `load.retry`

Case `front-live-borrows-dotted-transition`. Found by a tester, which is a model.

- **How it showed:** It held for a dead transition of a PNML net.
- **Cause:** Instances were found by the prefixes of names.
- **Fix:** A net's id is matched whole, and a model's instances are found in its tree.
- **Test:** `QueryCommandTest.aNetsTransitionIsNamedByItsWholeId`.
- **Cost:** None.
