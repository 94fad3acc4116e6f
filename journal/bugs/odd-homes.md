# A colon in the path named no cause, and a user without a home got a folder `?`

Two leads without a case, from testers that are models.

- **Showed:** The launcher said only that the JVM had failed. A check without `HOME` made `?/.cache` in the working folder.
- **Cause:** Java splits its class path at colons, and gives `?` as the home of an unknown user.
- **Fix:** The launcher names the colon. Without a home, a check warns and keeps nothing, as with any folder that it cannot write.
- **Test:** `LauncherTest.aColonInTheInstallationsPathIsNamedAsTheCause` and `aUserWithoutAHomeGetsNoCacheInTheWorkingFolder`.
- **Cost:** None. Such an installation still does not run.
