# An export's helper job failed the night's gate

Case `clients1-export-job-fails-the-gate`. Found by a tester, which is a model.

- **How it showed:** After `export --job`, `result --owner ada --new-only` turned from 0 to 1.
- **Cause:** The job that explores for an export counted as a check, without the old model.
- **Fix:** It is a query, which selections leave out.
- **Test:** `GraphLoaderTest.aModelIsExploredForItsGraphByAJobThatIsNoCheck`
- **Cost:** None.
