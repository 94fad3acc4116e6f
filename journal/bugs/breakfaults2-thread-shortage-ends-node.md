# A node ended when it had no thread to delete a checkpoint

Case `breakfaults2-thread-shortage-ends-node`, found by a tester, a model. A node that could start no thread exited with 3 when a job ended whose checkpoint it held.

- **Cause:** The event loop handed the deletion to a pool, which had to start a thread, and threw. Orders to drive, start or keep something were already guarded.
- **Fix:** The deletion is optional work. The node reports the files again, and gets the order again.
- **Test:** `DriverFailureTest.filesThatANodeHadNoThreadToDeleteGoLater`.
- **Cost:** None.
- **The case has a race:** It may begin the shortage before the restarted node's Java has started, which then exits with 3 as well. It must first wait until that node follows the leader.
- **Not done:** Pools still throw when they cannot start a thread. If they queued the work instead, a lasting limit would hang commands in silence. Their other callers were not all examined.
- **Since replaced:** [All threads now start patiently](breakfaults2-thread-shortage-strands-jobs.md#the-second-form), which needs no further tries and has other tests.
