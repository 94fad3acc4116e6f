# A spread task is still tied to a larger node that keeps crashing

Case `gimbal-spread-task-still-tied-to-flapping-node`, found by a tester that is a model. **Still open: no fix was tried, for lack of time.** It costs time only.

- **How it shows:** The steady workers share the crashing one's machine, or two larger workers crash strictly in turn. Every attempt starts on a crashing node: 13 were lost in 151 s.
- **Cause, by reading:** The whole machine is shunned, so too few nodes count as steady to pass over the larger one. Losses on two machines shun neither.
- **Tests:** `LackOfMemoryTest.aSpreadTaskGoesToDiskOnTheMachineOfALargerNodeThatKeepsCrashing` is expected to fail, and passes if the steady worker has a machine of its own.
  So is `OrdinaryFaultsTest.aTaskDoesWithoutTwoWorkersThatKeepCrashingInTurn`, for the second cause.
