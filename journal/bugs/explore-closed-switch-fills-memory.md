# A switch that is never open filled the memory

Case `explore-closed-switch-fills-memory`. Found by a tester, which is a model.

**How it showed.** Five states, two timers of 86,400,000, and "out of memory".

**Cause.** A timing shape had one flag for "some open switch keeps a clock". It then watched each moment of the clocks that any switch keeps.

**Fix.** A shape's key has a bit for each distinct set of clocks that switches keep, and the shape lists just the running clocks of open ones.

**Test.** `WordShardsTest.aClosedSwitchCostsSetsNoMoments`, also with 70 such sets.

**Cost.** Models whose switches keep different clocks have more shapes, and fewer moments. No format changes.
