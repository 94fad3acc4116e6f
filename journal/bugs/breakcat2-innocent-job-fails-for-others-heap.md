# A sound job failed because another owner's jobs filled the heap

Case `breakcat2-innocent-job-fails-for-others-heap`, found by a tester, a model. Beside six large jobs of another owner, a job that fits alone ended with `Java heap space`.

- **Cause:** A task that found the heap full got the remedies for a lack of table memory, and was then given up. None of them keeps other jobs' drivers off the heap.
- **Fix:** For each node, the leader counts whose drivers and tasks have found its heap full in the last five minutes (`FullHeaps`). A task without further remedies is not given up while another owner's count is higher. It waits 30 s and tries again, up to nine times.
- **Tests:** `DriverFailureTest.aTaskOutlastsAnotherOwnersJobsThatFillTheHeap`. `aTaskThatNeverFitsFailsThoughOthersHaveFilledTheHeapToo` guards the end of the tries.
- **Cost:** In such a spell, a task that really is too large fails up to nine tries later.
- **Still open:** Nothing measures what a job holds. So a sound job can still fail beside its own owner's jobs (`aTaskOutlastsItsOwnersOtherJobsThatFillTheHeap`, a known issue), or beside jobs that hold the heap but seldom meet the error. A sound driver gets five tries, as before.
- **What was not built:** Blame by the size of the files. The case's sound model is the largest of the seven.
