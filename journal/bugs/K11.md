# K11: a model that fills the Java heap ends node after node

Case `K11`. A model found it in the project's journal and documents. It has no script of its own. Fixed in part.

- **How it showed:** A valid model filled a node's heap, was driven again on the others, and stalled the catalog. Testers, which are models, showed that with
  [stress-wide-window-kills-nodes](stress-wide-window-kills-nodes.md), [strain-planned-end-kills-nodes](strain-planned-end-kills-nodes.md) and [mill-interlock-table-fills-heap](mill-interlock-table-fills-heap.md).
- **Cause:** Each of those held memory that no account knew of. And the leader gave the work to the next member, whatever had become of the last.
- **Fix:** Each such use that was found is bounded or charged, as its own file tells. Work under which a node breaks down is [kept from the members](task-takes-the-majority.md).
- **Test:** `CrashingNodesTest.aTaskThatFillsTheHeapOfItsNodesTakesAtMostOneMember`, in the simulation, and those of the single cases.
- **Left:** No model is known that still ends a node, but nothing rules one out. Work that ends a whole group at once, or its nodes without a sign, can still take the majority.
  `aTaskThatEndsItsWholeGroupLeavesTheMajority` and `aTaskThatEndsItsNodesWithoutASignTakesAtMostOneMember` are expected to fail.
