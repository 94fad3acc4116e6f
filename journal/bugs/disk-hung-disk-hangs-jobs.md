# disk-hung-disk-hangs-jobs

Found by the tester `disk`, a model. A worker's disk was frozen. The leader went on showing its old free space and gave it a task, which stood
still at its first checkpoint for as long as it was watched.

**Causes.** `DiskWatch` kept its last reading while its probe was blocked. `RunHistory` took any change of processor time for progress, and idle
workers use a little to answer polls. Drivers were not watched at all.

**Fix.**
- A probe that has not returned for 10 s reads as no room, so the node gets no new work. After 30 s the node reports that its disk hangs, and the
  leader moves its attempts and jobs, if another node has a disk.
- Processor time counts as progress only in steps of 0.5 s a core, and at most 60 s, so that one busy core is enough in any group. Polling used to hide
  that restoring may rightly wait two minutes for a silent holder, so that phase now has twice the deadline.
- `DriverThreads` gives a step that has run for 5 s a thread of its own, so it holds up no other job. A step that neither ends nor polls its `Interruption`
  for 2 minutes fails its driver: on a cluster the job is driven again elsewhere, and a local check fails.

**Tests.** `DiskWatchTest`, `RunHistoryTest`, `NodeDiskTest.theWorkOfANodeWhoseDiskHangsMoves`, `DriverThreadsTest.aStepThatHangsHoldsUpNoOtherJobAndItsOwnIsTold`.

**Cost.** A disk that takes 30 s over a write of 4 kB costs its tasks a retry. `Vitals.freeDiskBytes` may be -1 on the link.

**Not done.** A loop that uses a whole core and polls its `Interruption`, in a driver or a composition, cannot be told from long work; cancelling and the
time limit end it. Nor can a worker that hangs while it counts, since it answers no poll then. A cap on a step's length was dropped, because it would
take the verdict from a valid model with very many failing properties. The probe does not sync, so a device that hangs behind a working page cache
shows only once that is full.

A disk that was frozen in the middle of a search was tried too: the job was complete after 53 s. Meanwhile its four idle workers used 0.15% of a core.

**Later.** A worker that hangs in the count [is now noticed](lead-hung-count-waited-for-without-end.md).
