# A refused `cluster form` used up the upgrade

Case `break3-refused-form-spoils-upgrade`, found by a tester that is a model.

- **How it showed:** The new `cluster form` was refused, or a new node found its port taken. 0.5.0 ran again. After the real upgrade every token got 401.
- **Cause:** The upgrade was noted under the lock, but before the other refusals.
- **Fix:** [An upgrade is no step any more](../tokens-after-lost-writes.md#whose-a-mark-is). A copy without a mark counts until this release has caught up in that data folder.
- **Test:** `RefusedStartTest.aRefusedFormingDoesNotUseUpTheUpgrade`.
