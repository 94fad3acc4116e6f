# A sole member with a damaged `group` file did not use its spare snapshot

Case `census-leads`. A lead of a tester, shown by a fixer; both are models.
The tester `crew`, a model too, found it as [crew-recover-ignores-spare](crew-recover-ignores-spare.md), with the damage in a file of values. The same fix mends that.

- **How it showed:** With `group` and the snapshot's index both damaged, `catalog recover` found no copy and advised `--start-empty`, beside a sound spare.
- **Cause:** Only a run mended the snapshot, and none starts without `group`.
- **Fix:** The salvage of an unusable copy opens the snapshot in the same way as a run.
- **Test:** `DamageTest.theOnlyMemberIsRecoveredFromItsSpareWithoutItsGroupFileAndItsIndex`.
