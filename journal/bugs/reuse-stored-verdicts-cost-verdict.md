# With equal stations, stored verdicts cost more than judging them

Case `reuse-stored-verdicts-cost-verdict`. Found by a tester, which is a model.

**How it showed.** 200 equal stations with five properties each: 50 s to store, and no answer within the limit on the warm store.

**Cause.** Each claim of a symmetric task had the task labelled twice more for its key.

**Fix.** Each verdict is stored under the key of the task's own order, which needs no labelling. Only a few claims also get the key that is the same for every station: 16 for a task of 16 KiB, and more by the square for smaller ones.
A look-up makes that key only for claims that it has missed. A run also shows its answer before it stores it, so a time limit meanwhile costs nothing.

**Test.** `StoredVerdictsTest.manyEqualStationsAreNotOrderedAnewForEachOfTheirClaims`. No test has the time limit during the storing.

**Cost.** Stored verdicts have version 2. After reordering a large symmetric line with many top-level properties, some are judged again.
