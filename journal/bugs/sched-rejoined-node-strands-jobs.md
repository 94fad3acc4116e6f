# After one pause of a busy node, acknowledged jobs stayed `running` for ever

Case `sched-rejoined-node-strands-jobs`, found by a tester that is a model.

- **How it showed:** 29 of 80 jobs of 40 configurations never ended, in an idle cluster, after their node had been paused and given up.
- **Cause:** Messages about a driver named only its job. A node that rejoins repeats what it holds, over several frames. Between them the leader gave it the same jobs again. It then answered each late `Driving` with `DropJob`, which ended the new driver. Nothing watched drivers. A late `Withdraw` or `DriverFailed` of an earlier driver was taken for the new one's too.
- **Fix:** Each driver has a `DriverId`, with a number that is unique over all leads. Both ends ignore messages about another. The leader also calls the roll of a driver that awaits no task and has been silent for 30 s, and has the job driven again if it is gone.
- **Test:** `RejoiningDriversTest`, and `FaultSimulationTest.theSameHoldsIfSessionsCarryFewMessagesAtOnce`, whose sessions carry 1 to 5 messages at once. Both failed before, the second on seed 129. The case passes.
- **Cost:** The protocol between nodes is version 6.
- **What failed:** The case's own sizes strand nothing in the simulation, whose second frame comes before the next dispatch. The first roll call came 30 s after a driver's start, so nearly every long job got one as its last task ended. With those packets one night of `SimulatedNightTest` missed its bound. It now counts from the driver's last word.
