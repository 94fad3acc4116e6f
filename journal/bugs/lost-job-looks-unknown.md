# A job that went with an older disk looked like a mistyped id

A limit of 0.7.0 that a reviewer, which is a model, showed to be avoidable. The argument is in `../avoidable-losses.md`.

- **How it showed:** `result` said "no such job" with exit code 2, for a job that the same command had been told was durable.
- **Cause:** Commands remembered nothing.
- **Fix:** They keep `AcknowledgedJobs`. For a job that cannot have expired they say that the catalog has gone back, with exit code 3.
- **Test:** `KnownMembersTest.aClientThatHadAJobAcknowledgedTellsItsLossFromItsExpiry`.
- **Cost:** A line in the cache folder for each job, and 8 MiB at most for a cluster.
- **Left:** The loss itself, and the silence towards other clients.
