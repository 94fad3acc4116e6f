# A third copy's cancellation ends a submission that nobody has cancelled

Found by reading, by a reviewer that is a model. It has no case, was shown only on the ledger, and is **open**.

- **How it showed:** Two copies each had an open submission of one check, and were merged. In a third, the first submission had been cancelled. Its merge cancelled the job for both. In the other order, the job runs on.
- **Cause:** An open job takes the ending of its own submission, whichever others it has come to stand for.
- **Test:** `LeftoverImporterTest.aThirdCopysCancellationDoesNotEndASubmissionThatWasMergedBefore`, expected to fail.
- **Not built:** To pass over that ending whenever another submission was merged would run jobs that were cancelled in every copy.
  The catalog would have to store which [merged submissions](second-copy-reopens-cancelled-job.md) are still open, and read that from each copy.
