# A spread task was tied to a slightly larger node that kept crashing

Case `tiller-spread-task-tied-to-flapping-node`. Found by the tester `tiller`, which is a model. 22f48e5 does not have it.
After one lack of memory, every attempt of a `--spread 1` task went to a crash-looping worker with 3% more memory, while three members idled.

**Cause.** The rule that such a task gets the largest nodes, and waits for a missing one, did not ask which nodes `Suspicion` shuns.

**Fix.** `Run.passedOver`: while enough other nodes are steady, shunned ones count neither as the largest nor as awaited, so the task goes to disk on the steady ones.
That alone would have traded a delay for a verdict, since a task with properties never goes to disk. So one that still lacks memory there, or meets a limit of the spilled search, insists on the largest nodes as before (`diskFailedIt`).

**Tests.** `LackOfMemoryTest.aSpreadTaskGoesToDiskBesideALargerNodeThatKeepsCrashing` failed before. `aSpreadTaskThatTheDiskDoesNotHelpStillGetsTheLargerNodeThatKeptCrashing` fails without `diskFailedIt`.
The retry after a limit of the spilled search has no test. The case completes with the right count.

**Wrong guess.** The test for three nodes first failed with the fix too: its large node shared a machine with a member, which was rightly shunned with it.

**Cost.** Two crashes of the large node in a row send a task to disk that might have fitted there a minute later, and it stays on disk. A spread task that meets a limit on disk while a larger node is missing waits for that once.
