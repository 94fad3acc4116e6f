# A minute without threads silenced a node's API for good

Found by a fixer that is a model, when it gave `ThreadShortageTest` back the minute of the test that it had replaced. It has no case.

- **How it showed:** The job ended, but the node answered no request, also after the lack was over.
- **Cause:** The carriers of virtual threads end after 30 s without work. A request then woke Jetty's virtual thread, and no carrier could start. A dump showed it runnable, and never run.
- **Fix:** A virtual thread that wakes once a second keeps one carrier. Jetty's threads also start patiently now, like all others.
- **Test:** `ThreadShortageTest.aJobOutlastsAMinuteInWhichItsNodeCanStartNoThreadAndItsFilesAreDeleted`, which failed before.
- **Cost:** That test takes 50 s longer.
