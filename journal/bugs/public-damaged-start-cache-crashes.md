# A damaged start cache crashed every command

Case `public-damaged-start-cache-crashes`. Found by a tester, which is a model.

- **How it showed:** One zeroed block gave SIGSEGV each time, and nothing named the cache.
- **Cause:** The JVM runs the cache unchecked.
- **Fix:** The launcher compares a checksum, also for nodes. It deletes a damaged cache and says so, and the next command makes a new one.
- **Test:** `LauncherTest.aDamagedStartCacheIsNeverUsedAndIsMadeAgain`
- **Cost:** 11 ms a start with coreutils 9.1. Older versions of `cksum` are slower, which was not measured.
