# A job whose write took over 5 s never ran

Case `clients1-slow-write-strands-job`. Found by a tester, which was a model.

- **How it showed:** It stayed `queued` in an idle cluster.
- **Cause:** The request's time limit completed the very stage that gives the job to the scheduler, and a completed stage skips its function.
- **Fix:** The limit is on a copy. Of the other uses of `orTimeout` and `completeOnTimeout`, none is on a stage whose work must not be skipped.
- **Test:** `RequestServerTest`.
- **Cost:** None known.
