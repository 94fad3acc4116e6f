# Followers of rivals that share a supply took exponential time

A known issue, first shown by testers and fixers, which are models.

**How it showed.** See `gear-second-shared-place-hangs-search.md`.

**Cause.** Takers that exclude each other only through their drivers all counted in the demand on a place.

**Fix.** A taker that has only one possible driver for a needed event fires only with that driver. So `DemandBound` and the interpreter's `Threats` also try the bound in which its weight is added to that of the nearest such cause that has rivals. The smaller bound counts.

**Test.** `RivalTransitionsTest.followersOfRivalsThatShareASupplyCostFewTries`. Its random nets are compared with a search that prunes nothing.

**Cost.** Two more groupings where a follower draws on a scarce place.

**Left.** Takers with several possible drivers each. The question is NP-complete.
