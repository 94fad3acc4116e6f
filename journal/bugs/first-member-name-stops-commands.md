# Commands failed once the first member's name no longer resolved

Found by a tester that is a model.

- **How it showed:** `check --cluster` and `result` exited 3 with "Unable to resolve host", though the cluster served. While the name resolved, each report linked to that dead member.
- **Cause:** The report's link was made from the first member of the connection file. A node without `--host` resolved that member too.
- **Fix:** The link leads to the member that has answered last. A name that is unknown is not this machine's.
- **Test:** `MisreadJobsTest.aReportLinksToAMemberThatAnswersThoughTheFirstHasLostItsName`.
