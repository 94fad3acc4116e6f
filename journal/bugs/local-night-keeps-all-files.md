# A local check kept the files of all models

Case `local-night-keeps-all-files`. A tester, which is a model, left it as a lead without a script.

- **How it showed:** Many large models filled the heap. It was noted beside `clients1-night-of-large-models-fills-driver`.
- **Cause:** The list of tickets held each model's files until the command ended.
- **Fix:** `Reporting` lets go of a ticket once its report is written.
- **Test:** `LauncherTest.theFilesOfAllModelsNeedNotFitIntoTheHeapAtOnce`
- **Cost:** None.
