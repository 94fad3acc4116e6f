# The algorithms of many instances filled a node's heap

A model found it as a tester, and another fixed it.

**How it showed.** 4,096 instances of a long algorithm ended a node.

**Cause.** Each instance compiles its own, which counted against no limit.

**Fix.** `BlockBuilder` charges each instance's body to the limit of elements and to the job's budget, before anything is compiled.

**Tests.** `BlockWiringTest.theAlgorithmsOfAllInstancesCountAgainstTheLimit`.

**Cost.** About 16 MB of algorithms over all instances is the most. Compiling once for each type would lift that, and was not tried.
