# An export overwrote a model

Case `answers-export-destroys-model`. Found by a tester, which is a model.

- **How it showed:** `export --markings *.tnces` and `--format dot -o *.tnces` replaced a model, with exit 0. `--markings DIR/manifest.json` replaced the manifest.
- **Cause:** The outputs were compared only with each other, and only if both were texts.
- **Fix:** `OutputPlan` refuses them before any change. See `journal/outputs-own-only-their-kind.md`.
- **Test:** `OutputsSpareFilesTest` crosses each option with each kind of file. `ExportCommandTest.aModelWithoutAVerdictLeavesTheOldFileAndNoOther` now starts from an old graph, since a file that says "old" is refused.
- **Cost:** A file of any other kind must be deleted by hand.
