# A `cluster up` cluster could not go back to 0.1.0

Case `operator-no-way-back-to-first-release`. Found by a tester, which is a model: 0.1.0 refused `nodes.json` after one start on a later release.

**Cause.** The field `retentionDays` had been added under the same version, and was written even for the default.

**Fix.** It is written only if a retention was chosen. It is kept then, since 0.2.0 and 0.3.0 would otherwise delete results early. The manual says to back up `nodes.json` for going back.

**Test.** `LocalClusterTest.theLayoutHasOnlyTheFieldsOfTheFirstReleaseUnlessARetentionWasChosen`.

**Cost.** None.
