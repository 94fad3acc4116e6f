# Revisions of one path had the same names in a night's JUnit file

Case `public-junit-revisions-share-names`, found by a tester that is a model.

- **How it showed:** One case both passed and failed. A reader that keeps one of such a pair can hide the failure.
- **Cause:** A suite was named by its model's path alone.
- **Fix:** Suites that share a path also name their jobs. All other names stay, so a CI server keeps their history.
- **Test:** `JUnitReportTest.jobsOfOnePathAreToldApartByTheirIds`.
