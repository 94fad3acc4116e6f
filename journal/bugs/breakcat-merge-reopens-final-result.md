# A merge made a job with a final result run again

Case `breakcat-merge-reopens-final-result`, found by a tester that is a model. It is a part of KL4.

- **How it showed:** A job was cancelled, and its key was submitted again to a restored backup. After the merge, the cancelled job was `running`.
- **Cause:** Any later submission that was open in the leftover took the place of an ending without a verdict.
- **Fix:** One catalog would have answered that repeat with the cancellation, so the merge now does the same. Only a submission that came a whole retention after the ending is a new job, and runs.
- **Test:** `LeftoverImporterTest.aSubmissionThatOnlyRepeatsAnEndedJobDoesNotOpenItAgain`. Its neighbour, and one clause of `MergeHistoryTest`, demanded the old rule, and now demand it only after the retention.
- **Cost:** The repeat gets the cancellation, and no verdict. The time between the two goes by the leaders' dates, and by the leftover's last retention.

**That fix was undone,** since it [lost a new job](breakcat2-expired-cancel-ends-new-job.md). The repeat was acknowledged too, and nobody cancelled it. One id cannot both stay cancelled and run,
and to lose a job is worse. The case shows again, and its test is expected to fail.

**What stays open.** If both catalogs have shown a final result for one id, the next `GET` of that id can equal only one of them, so no rule keeps both unchanged. The request does not say which the client saw.
The catalog's own stays unless only the other is complete, and both can be read. `LeftoverImporterTest.aResultThatTheLeftoverShowedDoesNotChange` is expected to fail:
it demands the opposite of `ofTwoEndingsTheCatalogsOwnStaysAndTheOtherIsKept` after the same steps.
