# Nodes that join during the count were thought to count as tried

A lead of the tester `hub`, which is a model. It did not show.

Such nodes hold no states, and the leader does count them. But the coordinator does not report a lack of memory then: it goes back to its checkpoint
on all members (`Crowding`). `TraceMemoryTest.nodesThatJoinDuringTheCountAreTriedBeforeTheMemoryIsTooSmall` holds it to that, and runs out of memory
without the new nodes. It does so at most twice in an attempt. A group that grows during a third count was not tried.
