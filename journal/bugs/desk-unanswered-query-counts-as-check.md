# A query without an answer counted as a check of its model

Case `desk-unanswered-query-counts-as-check`, found by the tester `desk`, which is a model.

- **It showed:** A query that had failed, was cancelled or still ran made `result --owner` exit 3. `status` and the page showed it as a check.
- **Cause:** A query was known only by an entry of `undecided`, which only a complete result has.
- **Fix:** Whoever packs the sources says that they hold a query: the command, or the member that takes a job as JSON. The job's record keeps that, and the list of jobs gives the entry in every status. The leader opens nothing.
- **Tests:** `NodeTest.aQueryWithNoAnswerIsListedAsAQuery`, `MisreadJobsTest.aQueryWithNoAnswerIsNoCheckEither`, `WebPageTest.aCancelledQueryIsNotCountedAsARevisionInTrouble`.
- **Cost:** A cluster of an earlier release refuses this release's `query`, as from a later release. Checks are sent and stored as before. The field joins version 4 of the job records, which no release has had.
- **Left:** Queries that earlier releases stored, or that their commands submit, are still known only once they have an answer. `ReleasedPassesTest` has a test for each that is expected to fail.
