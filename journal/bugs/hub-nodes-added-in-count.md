# Nodes that join during the count are counted as tried

A lead of the tester `hub`, which is a model. Its premise holds, but no verdict was lost, and nothing was changed.

- Such nodes hold no states, and the leader does count them. But the coordinator first goes back to its checkpoint on all members (`Crowding`), at most twice in an attempt.
  `TraceMemoryTest.nodesThatJoinDuringTheCountAreTriedBeforeTheMemoryIsTooSmall` holds it to that.
- On four real nodes, two attempts did run out of memory with nodes that were never used: one after its group had grown for the third time, and one 75 ms after it grew.
  The first lack of memory on all nodes is never final, though, and both next attempts started on all four.
- **Not ruled out:** On a larger cluster that next attempt can start on fewer than all nodes. If the same then happens again, a property is undecided too early.
