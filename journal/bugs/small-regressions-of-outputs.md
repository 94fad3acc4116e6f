# Three small faults in the new rules for outputs

Case `small-regressions-of-outputs`. A tester, which is a model, left it as a lead without a script.

- **How it showed:** An empty `manifest.json` was refused, `--help` replaced a JUnit report, and a rewritten trace lost its permissions.
- **Cause:** The rule for empty files had not reached Parquet folders, the launcher did not know of help, and a trace was deleted and made anew.
- **Fix:** Empty files are replaced, help changes nothing, and a trace is renamed into place with the earlier one's rights.
- **Test:** `OutputsSpareFilesTest.anExportReplacesEmptyFiles` and `aRewrittenTraceKeepsItsPermissions`, and `LauncherTest.askingForHelpLeavesAReport`
- **Cost:** None.
