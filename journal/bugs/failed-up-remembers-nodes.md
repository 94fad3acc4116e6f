# `cluster up --nodes N` was remembered though it failed

Found by a model that was reading the code.

**How it showed.** Each later `cluster up` tried the same nodes again and failed, since a cluster never shrinks.

**Cause.** The layout is written before the nodes start, so that `cluster down` finds them.

**Fix.** If a node does not start, those that the command has added are stopped and forgotten. Members stay.

**Test.** `LocalClusterTest.nodesThatCouldNotStartAreNotRemembered`.

**Cost.** None. After an interrupt the number is still remembered, so that the next call carries on.
