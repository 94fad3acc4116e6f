# The catalog moved out of every connection file's reach

Case `ops-merge-moves-catalog-out-of-reach`. Found by a tester, which is a model.

**How it showed.** Commands found no leader, and `catalog recover` said that none was needed.

**Cause.** The recovery found the new members through a former one, and kept that to itself.

**Fix.** It writes them into the file, and says so. `add` and `replace` find them in the same way.

**Test.** `RecoveryReportTest.aFileThatNamesOnlyFormerMembersLeadsToThePresentOnes`.

**Cost.** None.
