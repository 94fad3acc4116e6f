# Deleting the lock file ended all tokens

Case `breakcat2-deleted-lock-ends-tokens`, found by a tester that is a model.

- **How it showed:** After a crash, `DATA/lock` was deleted. At the next start every token was refused.
- **Cause:** A missing lock file emptied the register of marks, though it need only rule out an upgrade.
- **Fix:** It does so only where there is no register yet.
- **Test:** `RefusedStartTest.aDeletedLockFileDisownsNoMarkedCopy`.
- **Cost:** None.
