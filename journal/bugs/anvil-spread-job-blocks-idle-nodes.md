# A spread task that waited for the largest node held up others beside idle nodes

Case `anvil-spread-job-blocks-idle-nodes`, found by a tester that is a model. It came with the fix for a smaller stand-in in `bugs/deep-spread-retried-on-too-few.md`.

- **How it showed:** On nodes of 24, 24, 24 and 25 MiB, a job of 64 states waited for minutes behind its owner's other one, while three nodes were idle.
- **Cause:** Later spread tasks queue behind one that finds no room, lest they starve it. But it now wants only the largest nodes.
- **Fix:** They may start on nodes that are too small for it. Nodes within 1% of each other count as equal, which first caused `bugs/rudder-like-nodes-out-of-memory-for-ever.md`.
- **Test:** `LackOfMemoryTest.aSpreadTaskThatWaitsForTheLargestNodeLeavesTheOthersToLaterOnes`. The case passes.
