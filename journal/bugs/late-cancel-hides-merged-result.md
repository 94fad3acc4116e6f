# A job that ended without a verdict after a merge hid the other copy's result

Found by reading, by a tester that is a model. It has no case.

- **How it showed:** A check was complete in one copy, and submitted again to the other. It was merged while open, and then cancelled. Its id showed `cancelled` for good.
- **Cause:** Only the merge preferred a complete result, so the outcome depended on which came first.
- **Fix:** `JobEndings` makes that choice whenever a job gets its ending, also from a third copy. The merge looks at an open job again once its write is durable, since a cancellation may overtake that.
- **Tests:** The three `soDoesIt...` of `LeftoverImporterTest`, which all failed before. `MergeHistoryTest` now demands after every step that no ending hides a complete result.
- **Cost:** One more sync for each open job to which a merge adds an ending. `cancel` of such a job returns the complete result. While the job runs, only `--other-ending` shows it.
