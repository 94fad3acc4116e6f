# A search that ran out of memory passed over its newest checkpoint

Found by the simulation, once it asserted that saved work never shrinks.

- **How it showed:** The next checkpoint had 14 states, and the one before it 80.
- **Cause:** The search went back while that checkpoint was still being committed, and so to an earlier one.
- **Fix:** It waits for the commit. See [the design](../recovering-a-share.md).
- **Test:** `SimulationTest.everyAnswerIsRightWhateverFails`, seed 299.
- **Cost:** The wait for one commit.
