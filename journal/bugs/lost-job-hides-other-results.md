# One lost job ended `result`, and an expired one was called lost

Found by a tester that is a model, who tried to break [the receipts](lost-job-looks-unknown.md). Neither was released.

- **How it showed:** `result KEPT LOST KEPT2` stopped at the second, and wrote no JUnit file. And after the retention was raised, a job that had expired under the old one was called lost.
- **Cause:** a lost job was thrown as a refusal, which commands take for a lost cluster. The client compared its receipt with the present retention.
- **Fix:** a lost job is an unknown job with a mark, which fails only its own result. The catalog notes up to when jobs have expired, and tells the age below which none has.
- **Test:** `KnownMembersTest.aClientThatHadAJobAcknowledgedTellsItsLossFromItsExpiry` and `RetentionTest.aRaisedRetentionVouchesForNoJobThatExpiredUnderTheOldOne`.
- **Cost:** one more key, `clock/forgotten`, which the tests that list an emptied catalog's keys now expect.
