# An export marked no state for `fair_path_exists` or `no_event_lost`

Case `stored-export-marks-no-state-without-fair-path`. Found by a tester that is a model.

- **How it showed:** The DOT file and the markings of a failing model looked clean.
- **Cause:** `Marks` chose failures by the form of their counterexample, and `StateFindings` answered false for what it did not know.
- **Fix:** Failures are chosen by name, with or without a trace, and an unknown one is an error. A fair path is judged on the listed future of a state, which the next states share. One whose future is too large is labelled undecided.
- **Test:** `ExportCommandTest.aStateWithoutAFairPathIsMarked`, `.aStateIsMarkedIfAStepFromItLosesAnEvent`.
