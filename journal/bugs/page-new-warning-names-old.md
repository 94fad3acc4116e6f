# A new warning named old subjects

Case `page-new-warning-names-old`, found by the tester `page`, which is a model.

- **It showed:** The report and the page named `v1` where `v9` was new.
- **Cause:** The subjects were filtered, but the message and line were kept.
- **Fix:** `Rewording` words a warning anew for some of its subjects, also for those behind the 50 warnings that are listed. Denied warnings use it for each finding.
- **Test:** `ComparisonTest.aNewWarningAndADeniedOne...`, `WebPageTest.aNewWarningNamesItsOwnSubject`.
- **Cost:** A denied warning with several subjects takes a line for each.
