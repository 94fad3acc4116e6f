# An earlier release's empty recovery superseded two running members of three

Case `plumb-empty-recovery-beats-two-running-members`. Found by the tester `plumb`, which is a model. It is part of what [safe-old-command-start-empty](safe-old-command-start-empty.md) left.

- **How it showed:** One member did not return from an upgrade. 22f48e5's `catalog recover --start-empty` named a fourth node, which was then upgraded. The two members set their copies aside, with 3 of 3 results.
- **Cause:** `MistakenRecovery` gave way only to members that could go on without a recovery.
- **Fix:** A copy with no job that is its catalog's only member gives way to any sound copy of a former member. The operator then recovers from that.
  If the copy has other members, or its connection file names a new node, those may hold jobs, and the rule is as before.
- **Tests:** `OtherReleaseTest.aSoleEmptyOneGivesWayToFormerMembersThatNeedARecovery`, which fails without the fix. The case loses 0 of 3.
  An earlier test demanded the loss in just this state. It is now `anEmptyOneWithOtherMembersSupersedesFormerMembersThatCannotGoOn`, and holds the rule that remains.
- **Cost:** If the empty start was meant, has taken no job, and a former member runs with its copy at the upgrade, the catalog waits for another `catalog recover`.

**Check of the replaced test,** by a model that wrote none of them, by reading only: the old test was wrong, since it demanded this loss. `aSoleEmptyOneGivesWayToFormerMembersThatNeedARecovery` is as strict.
`anEmptyOneWithOtherMembersSupersedesFormerMembersThatCannotGoOn` is somewhat weaker: it does not demand that the recovered node leads, and only its connection file names another member.
