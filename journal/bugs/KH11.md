# Followers with several senders each made a search stick

Case `KH11`. Found by a model that read the project's records.

- **How it showed:** Each of 40 parts is moved in one of four ways, and each of its two log entries has two of those as senders. The 121 steps of one state took exponential time.
- **Cause:** The bound on what a place can lose charged a follower to its sender only if it had just one.
- **Fix:** `DemandBound` and `Threats` also try the bound that charges it to each of its nearest causes that have rivals. It fires only if one of those does, so the bound is true. The least bound counts.
- **Test:** `RivalTransitionsTest.soDoFollowersOfSeveralRivalsEach`. Its random nets have `or` and `and`, and are compared with a search that prunes nothing.
- **Cost:** One more grouping where such a follower draws on a scarce place.
- **What failed, or is left:** The question is NP-complete, so some net must still be slow. Rivals that exclude each other only in pairs were tried, and were quick.
