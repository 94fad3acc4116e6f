# An export said nothing of unread tool data

Case `export-silent-about-tool-data`. A tester, which is a model, left it as a lead without a script.

- **How it showed:** A net for which `check` has no verdict was exported without a word.
- **Cause:** The export prints nothing of a complete result.
- **Fix:** It says on standard error which data the graph leaves out. It still exits 0, as the manual promises for any verdict.
- **Test:** `ToolDataTest.anExportSaysWhatItsGraphLeavesOut`
- **Cost:** None.
