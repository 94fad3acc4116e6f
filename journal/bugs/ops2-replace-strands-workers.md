# Replacing the only member stranded the other nodes

Case `ops2-replace-strands-workers`, found by a tester that is a model.

- **How it showed:** After `catalog replace`, healthy nodes stayed `LOST` until they were restarted.
- **Cause:** The leaving leader told its workers the members of its admission, and then none. They forgot the successor, and never looked at their own node's list.
- **Fix:** A closed log keeps its last members, and an empty list changes nothing. A worker without a leader also asks the members of its node's list.
- **Test:** `MemberNodesTest.nodesThatKnowOnlyTheReplacedMemberFindItsSuccessor`.
- **Limit:** A running node does not read its connection file again. If every node that it knows is gone, it needs a restart.
