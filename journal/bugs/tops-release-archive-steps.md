# The archive did not install after a second release, or under a strict umask

Case `tops-release-archive-steps`, found by a tester that is a model.

- **How it showed:** `reachline-*.tar.gz` matched two files, and `tar` unpacked nothing. Under umask 027 the service could not run the launcher.
- **Cause:** `scripts/release` left earlier archives, and kept the modes.
- **Fix:** It moves them into `earlier/`, and makes all files readable.
- **Test:** `LauncherTest.aSecondReleaseUnderAStrictUmaskInstallsForEveryUser`.
- **Cost:** None.
