# A busy leader that was replaced never stopped leading

Case `operator-replace-leader-zombie`. Found by a tester, which is a model: after `catalog replace` of the leader under submissions, it kept nodes in its sessions for ever and answered no catalog call.

**Cause.** Ratis closes a leader that has removed itself while it holds the server's monitor, and at the end waits for its executors. Any request that arrived meanwhile sits in one of those and waits for the monitor.

**Fix.** `CloseWatch` interrupts the server's threads if it is still closing 2 s after its log has closed. The close then ends, the request fails, and the lead ends with it.

**Test.** `RepeatedChangeTest.aLeaderThatIsReplacedWhileItWritesEndsItsLeadAndCanBeAddedAgain`.

**Cost.** The old leader keeps its sessions for up to 2 s longer. It can neither write nor confirm a read then.

Two other ways were dropped. Stepping down before the change does not cover a member that is elected in the middle of its own removal. Writing past the executor does not cover requests for snapshots or for stepping down.

The rerun of the case then showed a second fault, which the rosters had just brought: `Membership` read the closed log when the leader asked for the members, and that ended the process. A closed log now reaches no roster.
