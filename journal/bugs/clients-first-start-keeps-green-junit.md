# A stopped first start left a green report

Case `clients-first-start-keeps-green-junit`. Found by a tester, which is a model.

- **How it showed:** A check that was ended while it prepared the start cache left the earlier JUnit file.
- **Cause:** The launcher touched the report only when it gave up itself.
- **Fix:** The launcher first of all puts an error in its place, by a rename, so that a hard link to the earlier report keeps its content.
- **Test:** `LauncherTest.aCommandThatIsKilledInItsFirstStartLeavesAnErrorForAReport`. `aJvmThatCannotStartLeavesNoEarlierJUnitReport` now demands the promised error, and not an empty file.
- **Cost:** A few short processes, if there is an earlier report.
