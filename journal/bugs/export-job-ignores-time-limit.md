# `export --job` waited for its job without any limit

Found by a tester that is a model.

- **How it showed:** With `--time-limit 3s` it still waited after 30 s.
- **Cause:** The limit began only once the job had ended.
- **Fix:** The wait has the limit too. The job goes on, since it is not the export's.
- **Test:** `MisreadJobsTest.anExportWaitsForItsJobOnlyUntilItsTimeLimit`.
