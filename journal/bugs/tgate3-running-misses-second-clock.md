# `running` was false while a timer ran on its second clock

Found by a tester that is a model, in the mended reader. A model fixed it.

- **How it showed:** After a missed stop and a new start, an invariant `not plc.w.running` held while the delay ran.
- **Cause:** Both clocks asked for that name, and the first got it.
- **Fix:** Where a timer uses both, they are `running_first` and `running_second`, as a timer with several durations has a name for each. A formula with `running` exits 2.
- **Not chosen:** A further place for "either", which every reaction of the timer would have to keep, for a name that the manual does not list.
- **Test:** `BlockWiringTest.neitherClockOfATimerThatRunsTwiceIsCalledRunning`.
- **Cost:** Such a formula must name both places.
