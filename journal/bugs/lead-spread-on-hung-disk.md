# Spread tasks started on a node whose disk hangs

A lead from a fixer, a model; shown in the simulation. A `--spread` over all nodes was placed on all that send heartbeats. That attempt was then taken from the node with the hung disk. It cost one retry, since later attempts already did without that node.

**Fix.** `SpreadRuns.offerTo` leaves out the nodes that are being relieved, as it does lost ones.

**Test.** `OrdinaryFaultsTest.aSpreadTaskDoesWithoutANodeWhoseDiskHangs`. **Cost.** None.
