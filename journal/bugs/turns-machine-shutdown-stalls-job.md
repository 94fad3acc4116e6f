# A job stays queued after the nodes of one machine stop in turn

Case `turns-machine-shutdown-stalls-job`. Found by the tester `turns`, which is a model. 22f48e5 does not have it.

**Cause.** It came with the fix of `stress-K17`. Four nodes that stop 0.2 to 1 s apart counted as four losses in `Suspicion`, since the job restarted on the next of them each time.
With a member down, `mayRiskAMember` then stayed false, and only running could clear the count. The time limit is a timer in the driver, and the job got none.
Of the same kind: one worker that keeps restarting confined a job to that very worker.

**Fix.** Ordinary faults can give any pattern of losses, so no pattern holds work for more than a minute now. Each loss has a cause (`NodeLoss`):

- A node that gets SIGTERM says so, and is not counted.
- A node whose thread fails says so too, and heartbeats tell of a full heap. Only these losses can hold work until a member is back.
- Silent losses on one machine within 30 s count once. The leader's machine is plainly up, so there each counts.
- A node or machine that alone keeps being lost is left out for a minute, and the work is not confined.

The leader ends a job that is past its time limit and gets no driver within 1.5 s, or a twelfth of the limit.

**Wrong guess.** At first a checkpoint also ended the shunning of a bad node. The search then grew onto it again each time, and lost over half of its work.

**Tests.** `OrdinaryFaultsTest`, `SchedulingTest.aJobGoesOnAfterTheNodesOfOneMachineHaveStoppedInTurn`. The case passes, and so do copies that send SIGTERM or restart one worker again and again.

**Replaced tests.** Two tests of `CrashingNodesTest` had a task or a job end its nodes by `kill()`, which is just what an operator's kill looks like. They use `breakDown()` now, and the silent form is expected to fail:
see `bugs/task-takes-the-majority.md`.

**Cost.** After silent losses on two machines, with only members left and none to spare, work waits for 30 s. A stopping node waits up to 0.3 s for its farewell to leave. `Packet` and `Vitals` have changed, under the protocol version of this release.
