# The job of a query passed for a clean check

Case `clients-query-job-shows-green`, found by the tester `clients`, which is a model.

- **It showed:** `status`, `result` and JUnit showed a broken model as ok.
- **Cause:** A query replaces the model's properties, and nothing in the result said so.
- **Fix:** The result of a query has an `Undecided` entry, so every reader that honours those refuses to pass it. `status` and the page call the job a query, and `result` leaves it out of selections with a note, so that a query does not turn a night red. Judging the model's properties too was rejected: it would cost queries their kept graphs.
- **Test:** `MisreadJobsTest.aQueryIsNoCheckOfItsModel`, `WebPageTest.aQueryIsNotCountedAsOk`.
- **Cost:** `query --cluster` of earlier commands is refused, since it cannot be told from their `result --wait`. Query jobs that an earlier release stored stay unmarked: a model may have a property called `query`.
- **Later:** Their `query` works again: see `bugs/judge-released-query-refused.md`.
- **Later:** Stored queries that have an answer are marked too: see [released-passes](released-passes.md).
