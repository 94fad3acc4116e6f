# A short lack of threads stranded jobs, or ended a node

Cases `breakfaults2-thread-shortage-strands-jobs` and `breakfaults2-thread-shortage-ends-node`. Found by a tester, which is a model.

- **How it showed:** Answered jobs stayed `running` on an idle cluster. A node exited when it had to delete a checkpoint.
- **Cause:** A pool that could start no thread threw at its caller, which was a callback that nobody watched, or the event loop.
- **Fix:** `PatientPool` queues the task, and starts its thread once it can.
- **Test:** `PatientPoolTest`
- **Cost:** One idle thread in each process.
- **What failed:** Mending one caller at a time. The tester found three more.
- **Left:** The first case still shows its other form: 3 of 149 jobs had an attempt that stood still, which the watch for stuck work ends after two minutes. Threads that start outside these pools, as in `Planner` and `Coroutine`, are the suspects. It has no test.
