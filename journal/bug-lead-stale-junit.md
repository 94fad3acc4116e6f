# An earlier JUnit file stayed after an abort

A lead from a tester, which is a model. It is real: the test failed before the fix.

- **Cause:** The file was only replaced at the end, so yesterday's green report stood for today's aborted run.
- **Fix:** `check` and `result` first replace an earlier file by a report with one error. That keeps its owner and mode, and also holds after `kill -9`.
- **Test:** `OutputFilesTest.aCommandThatEndsEarlyLeavesNoEarlierJUnitFile`.
- **Cost:** A command line that cannot be parsed, or a JVM that cannot start, still leaves the earlier file.
