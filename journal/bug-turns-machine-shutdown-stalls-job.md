# A job stays queued after the nodes of one machine stop in turn

Case `turns-machine-shutdown-stalls-job`. Found by the tester `turns`, which is a model. 22f48e5 does not have it.

**Open.** It came with the fix of `stress-K17`. Four nodes that stop 0.2 to 1 s apart count as four losses in `Suspicion`, since the job restarts on the next of them each time.
With a member down, `mayRiskAMember` then stays false, and only running could clear the count. The time limit is a timer in the driver, and the job gets none.

That fix stays, since a task that takes the catalog's majority stalls every job. To try: count losses on one machine within seconds as one, and let the leader end a queued job at its limit.

**Test.** `SchedulingTest.aJobGoesOnAfterTheNodesOfOneMachineHaveStoppedInTurn`, expected to fail.
