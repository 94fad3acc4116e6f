# A check hung for good once its collector was refused a thread

Case `break7-collector-hangs-without-thread`, found by a tester, a model. 0.5.0 has it too.

- **How it showed:** After a passing lack of threads, `check`, `query` and `export` used no processor time and ignored `TERM`.
- **Cause:** Java starts its collector's further threads inside a pause. If that fails, the pause never ends.
- **Fix:** The launcher has them all start with the process. `ThreadShortageTest` now gives its processes the launcher's collector too.
- **Test:** `LauncherTest.theCollectorStartsNoThreadOnceTheCommandRuns`. Without the fix, that log begins with one thread of four.
- **Cost:** Every collection uses all those threads. That was not timed by itself.
