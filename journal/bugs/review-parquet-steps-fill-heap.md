# Many distinct steps filled the heap of an export

Case `review-parquet-steps-fill-heap`. Found by a tester, which is a model.

- **How it showed:** 1,048,575 steps could not be exported as Parquet in 256 MB.
- **Cause:** Each stretch, receipt and reply held all its steps, and the table was sorted on the heap into one row group.
- **Fix:** A stretch writes its steps to a third file. `StepSorter` sorts them on the disk, and the table has many row groups.
- **Test:** `LauncherTest.theStepsOfAnExportNeedNotFitIntoTheHeap`
- **Cost:** One more synced file for each stretch. The nodes' reply to an export has changed, so they do not help a command of 0.5.0. The estimate of the room still leaves the steps out.
