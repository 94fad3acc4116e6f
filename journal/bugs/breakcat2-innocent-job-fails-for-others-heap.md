# A sound job failed because another owner's jobs filled the heap

Case `breakcat2-innocent-job-fails-for-others-heap`, found by a tester, a model. Beside six large jobs of another owner, a job that fits alone ended with `Java heap space`.

- **Cause:** A task that found the heap full got the remedies for a lack of table memory, and was then given up. None of them keeps other jobs' drivers off the heap.
- **Fix:** For each node, the leader counts whose drivers and tasks have found its heap full in the last five minutes (`FullHeaps`). A task without further remedies is not given up while another owner's count is higher. It waits 30 s and tries again, up to nine times.
- **Tests:** `DriverFailureTest.aTaskOutlastsAnotherOwnersJobsThatFillTheHeap`. `aTaskThatNeverFitsFailsThoughOthersHaveFilledTheHeapToo` guards the end of the tries.
- **Cost:** In such a spell, a task that really is too large fails up to nine tries later.
- **Left by that:** Nothing measures what a job holds. So a sound job can still fail beside its own owner's jobs (`aTaskOutlastsItsOwnersOtherJobsThatFillTheHeap`, a known issue), or beside jobs that hold the heap but seldom meet the error. A sound driver gets five tries, as before.
- **What was not built:** Blame by the size of the files. The case's sound model is the largest of the seven.

## The second fix: a trial alone

- **Fix:** `HeapTrials` replaces the count by owners. After three full heaps, a driver or a run gets its nodes to itself, and only a full heap there is held against it. "GC overhead limit exceeded" is a full heap too.
- **Tests:** In `DriverFailureTest`, the former known issue, the two on work that `FitsOnlyAlone`, and the two on jobs that never fit.
- **Cost:** A job that fits nowhere fails later, by minutes on a busy cluster. Other jobs leave its node during a trial. Their searches resume, and their compositions start again.
- **What failed on a real node:** With the remedies for table memory first, each large job took all cores several times before its trial. Then the trials of six jobs stopped the sound one ten times.
  It no longer failed, but took over 220 s. So a trial now waits up to two minutes for the tasks of older jobs, and its job starts nothing meanwhile.
  Last, the sound task was answered in its trial, and the next trial took its driver before the result was made. So the job now keeps its nodes for up to 30 s more.
