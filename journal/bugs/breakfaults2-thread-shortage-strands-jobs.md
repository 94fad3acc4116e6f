# A short lack of threads stranded jobs, or ended a node

Cases `breakfaults2-thread-shortage-strands-jobs` and `breakfaults2-thread-shortage-ends-node`. Found by a tester, which is a model.

- **How it showed:** Answered jobs stayed `running` on an idle cluster. A node exited when it had to delete a checkpoint.
- **Cause:** A pool that could start no thread threw at its caller, which was a callback that nobody watched, or the event loop.
- **Fix:** `PatientPool` queues the task, and starts its thread once it can.
- **Test:** `PatientPoolTest`
- **Cost:** One idle thread in each process.
- **What failed:** Mending one caller at a time. The tester found three more.

## The second form

3 of 149 jobs still had an attempt that stood still, until the watch for stuck work ended it after two minutes.

- **Cause:** Planners, drivers, searches, crews and coroutines started their own threads, and so did the JDK's common pool and its timer. Which of them lost the attempt was not traced.
- **Fix:** `ThreadStarter` starts them all, late if need be, and the JDK's timer starts with the process. No other code meets a lack of threads, so its special cases in the scheduler, the driver and the worker are gone.
- **Tests:** `ThreadShortageTest` checks a model in a process that is refused most of its threads. `ArchitectureTest.aNodeStartsAllItsThreadsPatiently` forbids other ways to start one. `ThreadStarterTest` has the lasting lack.
  They replace three tests of `DriverFailureTest` and one of `PartlyJudgedTest`, whose fakes threw an error that the real parts no longer throw.
- **Cost:** Work no longer moves to another node at once, but only when it counts as stuck. A process that can start no thread for five minutes exits with that cause, where its jobs used to fail after 60 tries.
- **Left:** Ratis and Jetty start their own threads.
