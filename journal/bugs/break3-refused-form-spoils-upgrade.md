# A refused `cluster form` still uses up the upgrade

Case `break3-refused-form-spoils-upgrade`, found by a tester that is a model. **It is open.**

- **How it shows:** The new `cluster form` is refused, or a new node finds its port taken. 0.5.0 runs again. After the real upgrade every token gets 401.
- **Cause:** The upgrade is noted under the lock, but before the other refusals.
- **Fix:** None was tried yet.
- **Test:** `RefusedStartTest.aRefusedFormingDoesNotUseUpTheUpgrade`, expected to fail.
