# A task stood still when it lost a leaving node as the leader changed (KH15)

- **Found by** a tester (a model) of an earlier release. It was a known issue.
- **Showed as** a search that waited 30 s for a dead node's states.
- **Cause.** Only the leader that had shrunk a group knew which nodes had left it, and told the coordinator of their loss.
- **Fix.** A new leader tells the coordinator of each search that it takes over of every missing node, and of every later loss. The coordinator ignores those that it does not need.
- **Test.** Two new rows of `OrdinaryFaultsTest.theLossOfANodeThatATaskHasLeftIsOnlyToldToItsCoordinator`. It was not shown on separate processes.
- **Cost.** One message for each such search and lost node. A node that restarts within the takeover is not seen as lost, and can still cost the 30 s.

**Later.** A process now says that its session is its first, and a new leader tells the searches that it takes over of such nodes too.
Test: `aTaskIsToldOfANodeThatItHasLeftAndThatRestartsDuringATakeover`, which was an expected failure.
