# A founding that was overtaken left its list behind, and stalled the catalog

- **Found by:** one run of CI, in the first row of `OtherReleaseTest.aCatalogThatAnEarlierReleaseStartedBesideTheMembersIsMergedWithTheirs`. A model repeated it: once in 90 runs, with up to 200 ms before the last node's start.
- **How it showed:** No leader in 60 s. All three nodes had the list of the lone node c, which waited for `catalog recover`.
- **Cause:** c began to found its own group, and heard the others' list between its reading and its last call. That closed it, rightly. But `Seat.accept` took the call's list before it refused the call.
  That list had the cluster's certificate and a later edition, so all nodes went over to it. No seed had been made under it, so c had no copy of its own to vouch for.
- **Fix:** A member takes the list only with a call that it accepts.
- **Test:** `SeatTest.aStartThatComesTooLateLeavesNoListBehind`. The wait of the row is unchanged.
- **Cost:** None.
