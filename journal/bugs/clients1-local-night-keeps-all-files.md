# A local check kept the files of all models

Case `clients1-local-night-keeps-all-files`. Found by a tester, which is a model.

- **How it showed:** Of 100 nets of 10 MB, the last quarter failed with a full heap.
- **Cause:** The list of tickets held each model's files until the command ended.
- **Fix:** `Reporting` lets go of a ticket once its report is written.
- **Test:** `LauncherTest.theFilesOfAllModelsNeedNotFitIntoTheHeapAtOnce`
- **Cost:** None.
