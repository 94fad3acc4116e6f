# `recover --start-empty` ranked below the recovery before it

Case `ledger-start-empty-ranks-below-one-recovery`, found by a tester that is a model. 22f48e5 has it soon after an earlier recovery. The fix of `keel-later-recovery-gets-lower-generation` widened that to any time after one.

- **How it showed:** A catalog was recovered for the second time, lost that member, and was started empty. The member came back and superseded it, with three new results.
- **Cause:** Without a copy there is no head start to add to the clock, so the generation was about 1,000 too low.
- **Fix:** The command notes each generation in a file beside the connection file, before it starts it, and goes above that. This also covers a copy that has missed two recoveries.
  A field in the connection file would have made earlier commands refuse it.
- **Tests:** `SupersededCopyTest.aRecoverySupersedesAllThatItsOperatorHasNoted` and `RecoveryFileTest`.
- **What it left:** An operator who uses another copy of the connection file. That is closed by [ranks-recover-with-other-file](ranks-recover-with-other-file.md).
