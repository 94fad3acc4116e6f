# A known finding was called new beside a new one

Case `page-known-finding-called-new`, found by the tester `page`, which is a model.

- **It showed:** `NEW: DEADLOCK, VIOLATES safe` in the table, in JUnit and on the page.
- **Cause:** One age was put before all of a configuration's findings.
- **Fix:** Findings are grouped by their own age, new ones first. The page also no longer takes a known `safety two` for the new `safety`.
- **Test:** `aKnownFindingStaysKnownBesideANewOne` in `ComparisonTest` and `WebPageTest`.
- **Cost:** None.
