# A long composed wait took memory in the square of its length

A known issue. Its finder and its fixer are models.

**How it showed.** `--method compose` ran out of 32 MB on a `leads to` in a line of 6,004 states, whose wait can begin in each of 3,000 units.

**Cause.** `WaitLayers`, `WaitCone`, `LongestLayers` and `ShortestLayers` each held a set for each unit, and each set named most values of the clock.

**Fix.** All four use `Layers`. From the 128th unit on, it holds a set as its difference from an earlier one, where that is smaller. The room is then in n log n.

**Tests.** In `LongCyclesTest`: `aLongWaitIsComposedInLittleMemory`, which was expected to fail, one for waits that are followed forwards, and a seeded one against the definitions.
`JudgingMemoryTest` needed another property that lacks memory: see `changed-tests.md`.

**Cost.** Two differences for each unit past the 128th. A wait that soon ran out of memory now runs to its end.

**Left.** The time is still in the square. With a retry and two failing bounds, 32 MB are still too few for that line: a collection had no room to lengthen a page of 4 MB.

**Second reader.** The seeded test passed on 150 seeds, and composition agreed with the oracle on 385 random models.
