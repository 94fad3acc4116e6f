# The released command's `query --cluster` was refused

Case `judge-released-query-refused`, found by the tester `judge`, which is a model.

- **It showed:** Exit 3, "too old", for every query of 22f48e5.
- **Cause:** The job of a query has an undecided entry, and earlier commands were refused all of those.
- **Fix:** The server cannot tell their `query` from their `result --wait`: both send the same watch request, perhaps to another member than the submission. It need not. `query` reads only the last property and exits 0, while `result` judges all, so a watch that waits gets a failed property `properties (the job is a query)` in front. A plain `result` does not wait, and is still refused; `status` still shows a finding. All four were tried with 22f48e5 on a running cluster. The releases before it have no `query`.
- **Test:** `MisreadJobsTest.anEarlierCommandGetsTheCountOfItsQueryButNoCleanCheck`.
- **Cost:** Their `result --wait` exits 1 for the job of a query, where today's exits 3; the message gives the reason. The member decodes such a result, one at a time, in the room for timelines. Nothing stored changes.
