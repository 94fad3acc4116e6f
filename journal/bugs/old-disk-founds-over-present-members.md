# An old disk that had served alone became the start of the whole catalog

Found by a reviewer, which is a model, as two tests that had been loosened.

**How it showed.** A key that both sides had written kept the old disk's value.

**Cause.** A founding preferred the latest group, and the old disk had founded one by itself.

**Fix.** Beside a sound copy that has served under the newest list, copies of other members are only merged (`Holding.credible`).

**Test.** `SecondCatalogTest.aBackupOfTheOnlyMemberGivesWayOnceThereAreThree` and `OlderMembersTest.olderDisksThatHaveElectedALeaderGiveWay` demand the newer value again.

**Cost.** None.
