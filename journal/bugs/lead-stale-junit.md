# An earlier JUnit file stayed after an abort

A lead from a tester, which is a model. It is real: the test failed before the fix.

- **Cause:** The file was only replaced at the end, so yesterday's green report stood for today's aborted run.
- **Fix:** `check` and `result` first replace an earlier file by a report with one error. That keeps its owner and mode, and also holds after `kill -9`.
- **Test:** `OutputFilesTest.aCommandThatEndsEarlyLeavesNoEarlierJUnitFile`.
- **Later:** A command line that cannot be parsed is searched for `--junit` too, and the launcher empties the file if no JVM runs. The word after the option may then be a model,
  so both touch only a file that begins as a JUnit report. Tests: `OutputFilesTest.aUsageError...` and `LauncherTest.aJvmThatCannotStartLeavesNoEarlierJUnitReport`.
- **Cost:** If the option itself is misspelt, the earlier file stays.
