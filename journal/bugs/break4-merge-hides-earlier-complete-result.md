# After a merge, a cancellation hid an earlier complete result

Cases `break4-merge-hides-earlier-complete-result` and `ops3-merge-keeps-cancel-over-complete`, found by two testers that are models.

- **How it showed:** A job completed, was lost in a restore, and was submitted again and cancelled. It stayed `cancelled` when the later disk was merged.
- **Cause:** [The earlier rule](merge-hides-complete-result.md) let a complete result win only for the same or a later submission.
- **Fix:** The dates no longer count. An id stands for the files and options, so the result is never another model's. It must still have been confirmed, and never ends another submission that is open.
- **Tests:** `LeftoverImporterTest.anEarlierSubmissionsResultTakesThePlaceOfAnEndingWithoutOneButNotForOtherFiles`, which also checks that the older result does not expire the newer ending,
  and a further demand in `MergeHistoryTest`. Both were seen to fail.
- **Cost:** A job that was shown as cancelled or failed turns complete in more cases. That ending can still be read.
