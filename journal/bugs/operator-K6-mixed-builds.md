# Nodes of another build were let in

Case `operator-K6-mixed-builds`. Found by a tester, which is a model: a worker left on 0.3.0 joined, and ended valid models for good as `invalid` or `failed`.

**Cause.** The protocol's number had not been raised, and the leader ignored the release that a node gave.

**Fix.** The number is raised, which shuts out all earlier releases. Since a number raised by hand will be forgotten again, the leader also offers no session to a node whose build differs from its own. That node logs both builds, and `cluster up` ends at once with the same words.

**Test.** `SessionsTest.aNodeOfAnotherBuildIsRefusedAndToldWhy`.

**Cost.** While builds are mixed, only the nodes of the leader's build work. The check is not in the handshake, so that the catalog's members and the operator's commands still reach each other meanwhile.
