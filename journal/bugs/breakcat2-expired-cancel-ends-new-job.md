# A merge ended a new job with the cancellation of an expired one, again

Case `breakcat2-expired-cancel-ends-new-job`, found by a tester that is a model.

- **How it showed:** A job was cancelled and expired, the retention was lengthened, and its key was used again. After a restore and a merge, the new job was `cancelled`.
- **Cause:** [An earlier fix](breakcat-merge-reopens-final-result.md) guessed at the expiry from two dates and the last retention.
- **Fix:** That fix is undone. Any other submission that is open in the leftover takes the place of a cancelled or failed one, and runs. Its date no longer matters, since a clock may have been set back.
- **Test:** `LeftoverImporterTest.aLaterSubmissionThatIsOpenInTheLeftoverRunsThoughAnExpiredOneWasCancelled` sets the clock back. `MergeHistoryTest` now demands the whole rule.
- **Cost:** A job that was shown as cancelled or failed may run again, now also for an earlier submission that a backup holds open. Its ending can still be read.
