# A `fair` retry beside a long timer took a round for each tick

Case `fair-retry-beside-timer`. It was left by `large-fair-batch-crawls`, whose fixer was a model.

- **How it showed:** A timer of 1,000 with a retry in no time at each tick took 1,000 rounds of searches.
- **Cause:** `Cycles` broke a row of unfair cycles only along a counter of tokens.
- **Fix:** A running clock is a counter too. A cycle that does not restart it takes no time, and so has no delayed step, and no switch after a wait. Sets have one more operation, `Running`.
- **Test:** `LongCyclesTest.aLongTimerTakesNoRoundForEachTick`, `norDoesItWhereModesChangeMeanwhile`, and `timersWithRetriesAndModesHaveTheVerdictsOfTheDefinitions` for each method.
- **Cost:** Where no counter helps, there are more to try, still one in three rounds.
- **What failed, or is left:** The longest time of a `leads to` over such a timer is still quadratic. Exploration takes 3 s for 10,000 ticks and 45 s for 100,000. A composition keeps all waiting states for each unit of time, and fills 500 MB at 10,000: `aLongWaitIsComposedInLittleMemory` is a known issue.
