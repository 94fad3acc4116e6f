# Renaming a block was stopped if a scratch variable had a range

Found by a tester that is a model. The fix of `tgate2-renamed-variables-swap-ranges` had caused it.

- **How it showed:** Renaming the instance `tally` alone exited 3: "the range of plc.tally.N is gone".
- **Cause:** Renamed variables without places all had to have one range.
- **Fix:** If they keep their own names and their order, only namesakes must agree.
- **Why it is safe:** It applies only where the two nets are the same. Each variable then has the range of the one with its name, as it would without the rename.
- **Test:** `ControllerRangesTest.aBlockWithScratchVariablesMayBeRenamed`.
- **Cost:** None.
