# A merge dropped the record of merged submissions

Found by a tester that is a model. Its case is `operator7-merge-forgets-merged-submissions`.

- **How it showed:** Two submissions were merged and cancelled. That catalog was merged into a restored one. A second merge of the first copy ran the job again.
- **Cause:** A merge never read the copy's [merged submissions](second-copy-reopens-cancelled-job.md).
- **Fix:** It compares and takes them, unless they are open there and the job has ended here: those are still owed a run.
- **Test:** `LeftoverImporterTest.norDoesASubmissionThatWasMergedIntoTheCopyThatHasTheEnding`.
