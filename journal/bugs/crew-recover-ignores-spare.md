# `catalog recover` ignored the spare of a damaged file of values

Case `crew-recover-ignores-spare`. Found by the tester `crew`, which is a model.

- **How it showed:** A sole member had a damaged `group` and a damaged file of values. The recovery did not use its sound spare.
- **Cause:** That of [census-spare-ignored-without-group](census-spare-ignored-without-group.md): only a run mended the snapshot, and none starts without `group`.
- **Fix:** The same.
- **Test:** `DamageTest.theOnlyMemberIsRecoveredFromItsSpareWithoutItsGroupFileAndItsIndex`. It damages the index, and not a file of values.
