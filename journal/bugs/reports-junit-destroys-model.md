# `--junit` overwrote a model

Case `reports-junit-destroys-model`. Found by a tester, which is a model.

- **How it showed:** `check --junit *.tnces` replaced the first model by a report, and could exit 0.
- **Cause:** `Reporting.begin` replaced any regular file. `TraceFolder` also wrote over unmarked files, through links.
- **Fix:** `OutputPlan` refuses it. A trace takes the next free name instead. See `journal/outputs-own-only-their-kind.md`.
- **Test:** `OutputsSpareFilesTest`
- **Cost:** A file of any other kind must be deleted by hand.
