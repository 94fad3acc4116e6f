# A check ended as "out of memory" when its progress line got no thread

Found by `ThreadShortageTest.theCheckEndsWithAllVerdicts`, in three full runs out of three. It has no case. The developer, a model, first blamed another change for it, and handed in a commit without seeing its run end. That commit was refused.

- **How it showed:** In a passing lack of threads, `check` printed `out of memory: unable to create native thread` and no verdict.
- **Cause:** `SchedulingThread` left a refused thread to start late. A task that came before then made the JDK's executor try again on the caller's thread, and throw. On an idle machine the late start won that race.
- **Fix:** The constructor waits until its thread runs, for all six timers. The thread that writes a pipe now starts patiently too.
- **Test:** `PatientPoolTest.aTimerThatIsMadeInALackOfThreadsTakesItsFirstTask` failed before. `ThreadShortageTest` is unchanged in this.
