# `TZ=GMT+5` was read with the opposite sign

A lead from a tester, which is a model. It is real: the test failed before the fix.

- **Cause:** Java reads that name as its own custom zone, east of Greenwich. POSIX means west. So `--since` selected from ten hours too early.
- **Fix:** The launcher renames it to `UTC+5`, which means the same to the system, and which Java leaves to the system.
- **Test:** `LauncherTest.aZoneWestOfGreenwichIsTakenAsTheSystemTakesIt`.
- **Cost:** None.
