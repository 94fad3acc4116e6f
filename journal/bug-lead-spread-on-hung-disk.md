# Spread tasks started on a node whose disk hangs

A lead from a fixer, a model; shown in the simulation. A `--spread` over all nodes was placed on all that send heartbeats. Each attempt was then taken from the node with the hung disk, until the task had used up its 60.

**Fix.** `SpreadRuns.offerTo` leaves out the nodes that are being relieved, as it does lost ones.

**Test.** `OrdinaryFaultsTest.aSpreadTaskDoesWithoutANodeWhoseDiskHangs`. **Cost.** None.
