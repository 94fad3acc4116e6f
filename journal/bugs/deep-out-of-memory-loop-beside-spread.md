# Beside a spread job, a task that lacked memory restarted on the same nodes without end

Case `deep-out-of-memory-loop-beside-spread`. Found by the tester `deep`, which is a model. 22f48e5 has it too.

**Cause.** The allocator does not see the cores of spread runs, and gives a task what is left even if it needs more. `Attempts` saw a larger group, so the task neither ended nor went to disk.
Also, spread runs that overbooked their nodes were subtracted from the cores of other nodes, which then stayed idle.

**Fix.** `CoreSharing` leaves a run waiting while the nodes without spread runs are no more than it has filled. Overbooking by spread runs counts only on its own node.

**Tests.** `aTaskWaitsForTheNodesOfASpreadOneIfTheOthersWereTooFew` and `overbookedSpreadTasksTakeNoCoresOfOtherNodes` in `LackOfMemoryTest`. The case passes.

**Cost.** A task that ran out of memory once waits if every node has a spread run, where it used to share one.

**Open.** It waits for as long as spread runs hold those nodes, since they give turns only to each other. `aTaskThatNeedsTheNodesOfAnEndlessSpreadOneGetsATurn` shows it.
The case's model barely fits on its four nodes: the control too ran out once there, after the count, and one run before the fix ran out twice and was undecided.
