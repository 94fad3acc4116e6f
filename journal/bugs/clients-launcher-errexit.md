# Exported shell options changed the exit code

Case `clients-launcher-errexit`, found by the tester `clients`, which is a model.

- **It showed:** 101 for a finding, and 1 for a failed JVM.
- **Cause:** The launcher inherited `errexit` through `SHELLOPTS`.
- **Fix:** It resets the options that matter, and does not pass them on to its helper scripts.
- **Test:** `LauncherTest.theCallersShellOptionsChangeNoExitCode`.
- **Cost:** None.
