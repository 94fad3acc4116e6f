# `cluster up` took the original cluster's nodes for those of a copy

Case `public-up-calls-dead-copy-ready`. Found by a tester, which is a model.

**How it showed.** It said "ready" though its node had died, and jobs went to the original.

**Cause.** Any node with the right name and secret could answer.

**Fix.** Before it starts any node, `up` refuses if a process that is not its own listens on a node's port.

**Test.** `LocalClusterTest.aCopyOfARunningClustersFolderNeitherPassesForItNorStopsIt`.

**Cost.** The refusal comes after 10 s, since a killed node may hold its port for a moment.

**Left.** Two folders whose `up` begin within the same second can both pass the check.
