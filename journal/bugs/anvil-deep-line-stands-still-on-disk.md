# A deep line crawls on disk, and its count stands still

Case `anvil-deep-line-stands-still-on-disk`, found by the tester `anvil`, a model. **Open.** No answer is wrong. By the tester's run, 22f48e5 is as slow, and gives up.

- **How it showed:** A bottling line with a roll of 997 labels and pallets of 1,440 bottles has 35,375,099 states, and takes 39 s in memory. With `--memory 170m` it spills, and the count does not move for minutes.
  Nobody has seen it end.
- **Cause:** Measured with a build that printed each census and turn. The slice is split by bits 9 and 8 of the roll's counter. Each turn then loads and saves 25 to 29 MiB, in about 0.6 s, for about 6,000 new states:
  a quarter of a roll. So the search does advance, by 10,000 states a second. At that rate the rest takes 45 minutes, and the turns get dearer as the slices grow.
- **The count:** Memory ran out at 18.8 million states, and the checkpoint had 6.2 million. `Ledger` shows the largest count of all starts, so the 18.8 million would stay for about 17 minutes.
- **Wrong guess:** The report says that the roll runs down once in a lap of 7.8 million steps, and that the slices are cut by bits that change often. The roll runs down 1,440 times in that lap, and the pallet fills 997 times.
  The census chose as well as it could: the pallet's top bit changes twice in 1,440 bottles, and the roll's twice in 997. Only the two counters' phase against each other changes seldom, and no bit holds that.
  So this is the known deep line on disk, whose words "no part of the marking changes seldom" could be read either way.
- **Fixes considered, none built:**
  - Other bits, or another cost for them: no bit is much better, as above.
  - Slices by the scout's regions, which do follow that phase. This is the likely cure. But a `SliceTree` tests only stored bits, and it also routes batches and divides a spilling group.
    A state that is routed in two ways is counted twice, so this is no small change that cannot alter a count.
  - Showing the count since the last start: progress would fall, and the planner reads it too. The search would be no faster.
- **Test:** `SpilledShardsTest.aDeepLineWithRegionsTakesFewTurns` is expected to fail. It counts turns and allows 1,000. Run to its end once, it took 3,354, for the same 4,911,248 states as in memory.
- **Cost:** None, since the engine is unchanged. `docs/operations.md` now describes the case and the count that stands still.
