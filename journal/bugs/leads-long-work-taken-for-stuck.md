# One long piece of work was taken for a hang

A lead from a tester, reproduced by a fixer. Both are models.

**How it showed.** A model of 3 states, in which 6,500 parts compete for one crane on one event, ended under `--no-reuse` with "no progress for 120 s while tracing". A core was busy all the time.
With 4,500 parts it got its verdict. A cluster uses the same watchdog.

**Cause.** Processor time counts as progress, but a coordinator, a worker and a composition report it only between two pieces of work. Only the final count made up for that.

**Fix.** When the planning thread or the search has reported nothing new for 5 s, `PlannedRun` reads its processor clock from outside (`UnreportedWork`). A worker's `Busy` adds to the search's clock if it computes.
A thread that waits still makes no progress, and neither does a restore that only computes. The race between the methods goes by the search's own reports, as before.

**Tests.** `LongWorkTest` and `BusyWorkerTest.theWorkClockOfASilentSearchRunsUnlessItHangs` failed without it.

**Not shown.** No model was found whose composition is silent for 120 s. The longest silence seen was some tens of seconds, for the canonical form of 40 modes with 312,000 kept places.

**Cost.** A loop without end inside one piece of work was ended after 2 minutes. Like any other that keeps a core busy, it now takes `cancel` or `--time-limit`.

**Checked** by `check`, a model, by reading. The simulated coordinator's processor clock now runs only while it is occupied. That weakens no earlier test, since a worker ignores whether a busy coordinator computes.
