# Beside a scan cycle, a loop's trace is left out

Case `breakeng-ticking-clock-costs-loop-trace`. Found by a tester, which was a model. It is open.

- **How it shows:** Three stations have periods of 61 to 62, 101 to 102 and 127 to 128, and a clock ticks in each unit. A failed `AF` has the right verdict and no trace. Without the tick, its trace has 153 steps.
- **Cause, by reading:** `LoopCloser` looks back at most 256 moves, and each tick is one. So the loop goes round the common period of the stations, and is too long to give.
- **Fix:** None was tried. The depth could grow with the walk.
- **Test:** `LongCyclesTest.aLoopBesideAScanCycleHasATrace` is a known issue.
