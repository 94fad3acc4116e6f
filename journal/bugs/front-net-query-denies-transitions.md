# A query denied a net's transitions

Case `front-net-query-denies-transitions`. Found by a tester, which is a model.

- **How it showed:** `start leads to finish` exited 2 on a PNML net, and `live "t1"` was a syntax error.
- **Cause:** Steps were sought only through signals, which a net lacks.
- **Fix:** `ConfigurationNames` finds them by id, and `live` takes double quotes.
- **Test:** `QueryCommandTest.aNetsTransitionIsNamedByItsWholeId`.
- **Cost:** None.
