# A later recovery got a lower generation

Case `keel-later-recovery-gets-lower-generation`, found by a tester that is a model. 22f48e5 has it too.

- **How it showed:** A catalog that had been recovered before was recovered from one copy, lost that member, and was recovered from another. When the first came back, it superseded the catalog, and three acknowledged results were only in `set-aside`.
- **Cause:** The clock orders recoveries that know nothing of each other. But a recovery puts the terms 1,000 s ahead of it, and until it had caught up, the sources' terms decided.
- **Fix:** `recover` adds the copy's head start to the clock, as a restart of all members already did.
- **Test:** `SupersededCopyTest.aRecoverySupersedesAnEarlierOneFromAnotherCopy`. The case passes.
- **What it left:** Each recovery adds 1,000 s to the head start, which no longer wore off. So a recovery from a copy that had missed two still ranked lower. That is closed by [ranks-recover-with-other-file](ranks-recover-with-other-file.md).
