# A member without the option still stood for its earlier, low retention

Case `vault-omitted-retention-keeps-low-value`. Found by the tester `vault`, which is a model, in the fix of `operator-K8-low-retention`:
a low value that had been overruled, and then taken back by leaving the option out, deleted old results after a recovery.

**Cause.** Without the option a member kept its own last stand, not the catalog's value. And the stands of members that had left no longer counted.

**Fix.** A member that starts without the option stands for the catalog's value. So does every member, once another has left.

**Test.** `MembersRetentionTest.aLowerValueIsTakenBackByLeavingTheOptionOut` and `losingTheMembersThatStoodForTheLongerValueShortensNothing`.

**Cost.** A change of members undoes a shortening that is half done.
