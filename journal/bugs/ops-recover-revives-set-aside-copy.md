# `catalog recover` with an old file revived a copy that had been set aside

Case `ops-recover-revives-set-aside-copy`, found by a tester that is a model.

**How it showed.** The file named one dead member, and two that an earlier recovery had left out. The command made a new generation from their old copies beside a serving
majority, which then gave way.

**Cause.** A node offers its superseded copy, in case the recovery's source is lost at once. Nothing led the command from there to the present members.

**Fix.** The present members call the former ones every 2 s, after a recovery also while they have no leader. A node that offers a superseded copy names its callers, and `Census` asks those too.

**Test.** `SupersededCopyTest.aRecoveryWithAnOldFileFindsTheMembersThatHaveGoneOn`.

**Cost.** One more field in the reply to `Look`.

**Left.** If all present members are down or out of reach, the old copy is still taken, as in any recovery without the better copies.
