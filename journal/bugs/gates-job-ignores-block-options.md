# `--job` dropped the options for controllers

Case `gates-job-ignores-block-options`. Found by a tester that is a model.

- **How it showed:** `query --job ID --trigger PART` answered for the model without that option.
- **Cause:** `query`, `export` and `replay` used those options only for a file.
- **Fix:** All three refuse them beside `--job`.
- **Test:** `ExportCommandTest.aJobRefusesOtherOptionsForItsControllers`.
