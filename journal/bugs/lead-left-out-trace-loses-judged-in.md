# A trace that was too large for a cluster lost its `judged_in`

A lead that a tester, a model, read from the code. It has no case.

- **Cause:** `LongTraces` rebuilt the counterexample with a constructor that has no `judged_in`, so a local property's finding seemed to belong to the whole graph.
- **Fix:** It keeps that field.
- **Test:** `JobEndingTest.aFindingWithoutItsTraceStillNamesTheConfigurationThatItWasJudgedIn`, seen to fail before.
