# `catalog recover` beside a majority that is out of reach

Case `operator-K7-recover-beside-majority`, found by a tester that is a model. **Still open.**

**How it shows.** One of three is recovered while the other two are paused. They go on, acknowledge 5 results, and then set their copies aside.

**Why no fix exists.** To the command, silent members look dead, and `recover` exists for dead ones. To the majority, the third member looks dead, and a majority must serve. Letting the majority win when they meet would lose what the recovered side has acknowledged instead. A lease that the majority must renew with every member would stop it at the loss of any one. Merging was dropped as in [operator-K7-former-members](operator-K7-former-members.md).

**What was done.** The command refuses while a leader or a majority that counts answers. Each member of the majority logs an error when it sets its copy aside, and that copy is never pruned (`SupersededCopyTest.oneWithWritesThatARecoveryLacksIsNeverDeleted`).

**Test.** `UnavoidableLossTest.aRecoveryBesideAMajorityLosesNothing`, expected to fail.
