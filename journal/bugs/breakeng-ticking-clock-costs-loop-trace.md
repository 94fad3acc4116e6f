# Beside a scan cycle, a loop's trace was left out

Case `breakeng-ticking-clock-costs-loop-trace`. Found by a tester, which was a model.

- **How it showed:** Three stations have periods of 61 to 62, 101 to 102 and 127 to 128, and a clock ticks in each unit. A failed `AF` had the right verdict and no trace.
- **Cause:** `LoopCloser` looked back at most 256 moves, and each tick is one.
- **Fix:** It looks back half as far as the walk has gone. Past 256 moves it stops once the search has narrowed to one state, as it does where the line has no choice.
- **Test:** `LongCyclesTest.aLoopBesideAScanCycleHasATrace`.
- **Cost:** A long loop whose choices do not shorten it is searched further in vain.
- **What failed, or is left:** Without that stop, a loop of 100,000 moves with no choice took 80 s in place of 23 s. The way into the loop can be some thousand steps longer than it need be.
