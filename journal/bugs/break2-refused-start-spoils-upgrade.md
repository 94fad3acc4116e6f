# A refused start beside 0.5.0 makes the later upgrade end all tokens

Case `break2-refused-start-spoils-upgrade`. Found by a tester, which is a model.

- **How it shows:** The new release is started while the only member still runs 0.5.0, and exits with "another node is using". The old release is restarted once more, as for the backup. After the real upgrade every token gets 401.
- **Control:** Without the refused start the token works.
- **Cause:** `Node.lockFile` calls `UpgradeMarks.note` before it has the lock. That uses up the one upgrade of the data folder, and the next start of 0.5.0 makes a copy without a mark.
- **Fix:** In a folder that has been used, the upgrade is noted only once the lock is held.
- **Test:** `RefusedStartTest.aRefusedStartDoesNotUseUpTheUpgrade`, which failed before.
