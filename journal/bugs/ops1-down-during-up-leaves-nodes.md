# `cluster down` left nodes running

Case `ops1-down-during-up-leaves-nodes`. Found by a tester, which is a model.

**How it showed.** During an `up` it exited 0, and `up` started the nodes again. It was already known to miss the nodes of a renamed folder, and those with very long options.
A reviewer read that it killed nodes after 5 s of a handover that may take 25 s.

**Cause.** It took no lock, and knew a node by the start of its command line.

**Fix.** It waits for the lock, reads the whole command line, accepts a node that works in the folder under any name, and allows 30 s.

**Test.** `LocalClusterTest.downDuringUpLeavesNoNode`, and `ProcessesTest`.

**Cost.** A busy or paused node can hold `down` up for 30 s.

**Rejected.** Going by process id and start time alone. A copy of the folder would then stop the original's nodes.
