# A coordinator that was long at one piece of work broke its own search

A lead from a fixer, a model. Shown on two real nodes under `--spread 2`, with a debugger that holds the coordinator's thread for 75 s: the attempt ended with "a node does not answer".
Work that takes as long in every attempt, such as a wide step in the search for a path, would use up the task's attempts.

**Cause.** Both sides took time in which the coordinator could not speak for silence. Its waves had a fixed deadline, though it had sent no probe and read no answer. Workers left after 60 s without a wave.

**Fix.** Both keep a `Silence`, which counts at most 4 s of a gap between two looks. Workers probe a silent coordinator, and its node answers `Busy` in its place.

**Tests.** `BusyWorkerTest.theSearchWaitsForABusyCoordinator` and `workersLeaveIfTheirBusyCoordinatorIsLost`. `LostOwnerTest` used one long pause of the coordinator to let a wave expire. It now uses thirty short ones, and asserts the same.

**Cost.** A probe names its sender. A coordinator that is busy in long pieces notices a lost node later, though the leader does not.
