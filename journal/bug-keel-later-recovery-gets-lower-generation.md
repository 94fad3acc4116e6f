# A later recovery got a lower generation

Case `keel-later-recovery-gets-lower-generation`, found by a tester that is a model. 22f48e5 has it too.

- **How it showed:** A catalog that had been recovered before was recovered from one copy, lost that member, and was recovered from another. When the first came back, it superseded the catalog, and three acknowledged results were only in `set-aside`.
- **Cause:** The clock orders recoveries that know nothing of each other. But a recovery puts the terms 1,000 s ahead of it, and until it had caught up, the sources' terms decided.
- **Fix:** `recover` adds the copy's head start to the clock, as a restart of all members already did.
- **Test:** `SupersededCopyTest.aRecoverySupersedesAnEarlierOneFromAnotherCopy`. The case passes.
- **Open, unless the same connection file is used** (`bug-ledger-start-empty-ranks-below-one-recovery.md`)**:** Each recovery adds 1,000 s to the head start. A copy that has missed two has a smaller one than the last of them, so a recovery from it within that difference still ranks lower.
  The head start no longer wears off with time, so this window now follows every such recovery, not only one that came soon after another or after a restart. It has a test that is expected to fail.
  Counting generations in milliseconds would close it, but a term has 33 bits in the numbers of attempts and sessions.
