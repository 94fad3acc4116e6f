# `export --job` of a job without a count wrote nothing

Case `gates-export-of-decided-job-writes-nothing`. Found by a tester that is a model.

- **How it showed:** It printed the job's "ok", and exited 3 without a reason.
- **Cause:** Only a complete job with `--only` was checked again.
- **Fix:** Every valid job without a count of its whole model is, without its old model.
- **Test:** `ClusterExportTest.aJobIsExportedWhateverItWasAskedAndHoweverItEnded`.
