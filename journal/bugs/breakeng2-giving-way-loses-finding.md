# breakeng2-giving-way-loses-finding

**Found by** a tester (a model). It came with the turns that claims take, so no release has it.

**How it showed.** A failing `leads to` gave way to another, for which composition ran out of memory. Both were undecided, and the check exited 3. Release 0.5.0 exits 1 with the failure.

**Cause.** The lack of memory ended the judge, with its queue of claims that wait.

**Fix.** A forest that has lacked memory is unfit for use, so the judge does not go on in it, as the tester had proposed. `VariableOrderRace` makes the sets again,
judges only the claims that had given way (`WaitingClaims`), shows their verdicts beside the earlier ones, and then throws the first failure. So the usual remedies for memory still follow.

**Test.** `JudgingMemoryTest.claimsThatHaveGivenWayAreJudgedThoughTheNextLacksMemory`, seen to fail before.

**Cost.** Only if memory runs out while claims wait: at most one more count for each of them, and their judging, before the run gets more memory.

**Still open.** A claim that had not been begun stays undecided, as in 0.5.0 (`@KnownIssue` on `JudgingMemoryTest.aClaimThatComesAfterOneThatLacksMemoryIsJudged`).
To take those up too could cost a count for each of hundreds of claims that all lack memory. Exploration does not take up claims that wait either. That was not tried, and has no test.
The case's `no-method.tnces` still exits 3, where 0.5.0 exits 1. The canonical order now puts the dear property first, and every line of progress that names a property names that one.
