# A later recovery by an earlier release ranked below any by this one

Case `plumb-rollback-recovery-ranks-below`. Found by the tester `plumb`, which is a model. It was a regression of 85900cb9, and no release has it.

- **How it showed:** A catalog that this release had recovered lost its member. A backup was restored and recovered with 22f48e5, and upgraded. The lost member returned and superseded it, with 6 of 6 results.
- **Cause:** Generations were compared as plain numbers, and an earlier release's has no second in its high bits.
- **Fix:** `Generations.rank` fills those in, since such a number is its second plus 1,000 or more. Every comparison goes through `Generations.compare`, which orders by rank and then by number.
  That depends on the two numbers alone, so all nodes agree on one total order. Nothing stored changes.
- **Tests:** `OtherReleaseTest.aLaterRecoveryByAnEarlierReleaseSupersedesOneByThisRelease`, which fails without the fix, and `GenerationsTest`. The case loses 0 of 6.
- **Weighed and dropped:** Undoing 85900cb9 brings back [a loss](ranks-recover-with-other-file.md) that needs no earlier release. An encoding that interleaves as plain numbers has no room for the first term,
  which would have to be stored and sent apart.
- **Left, as before 85900cb9:** An earlier release's recovery soon after another of its own looks up to 1,000 s later than it was, for each such one. It outranks a recovery within that time that knows nothing of it.

The remainder, quick recoveries by an earlier release, has `GenerationsTest.aLaterOneRanksAboveTwoInQuickSuccessionByAnEarlierRelease`, which is expected to fail.
