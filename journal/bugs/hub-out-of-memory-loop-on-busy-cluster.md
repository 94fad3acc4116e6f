# hub-out-of-memory-loop-on-busy-cluster

Found by the tester `hub`, a model. Beside another owner's short jobs, a task with violated invariants ran out of memory every few seconds, for ever, and never went to disk.

**Cause.** A search that has failed first traces what it met. While it does, its group shrinks to one node if others want the cores. The leader judged the failure by that one node, so more
nodes always seemed to be had.

**Fix.** An attempt remembers the nodes that it had before it shrank for tracing, and the lack of memory counts for those. The coordinator had the same mistake: it ended a composition's last
chance in order to ask for nodes that the search had already had.

**Tests.** `BusyClusterTest.aTaskThatTracesBeforeItReportsALackOfMemoryIsSentToDiskOnceAllNodesWereTooFew`, and
`PlannedAttemptTest.compositionAlsoGoesOnIfTheGroupHasShrunkWhileItsFailedSearchTraced`.

**Not changed.** The log's line `ran out of memory` shows the group at the end of the attempt, which may be that one node.
