# A quick property waited for a slow one

Case `KN5`. Found by a model that read the project's records.

- **How it showed:** At a time limit, a property that takes a moment was undecided. And with `--memory 1m`, `EF deadlock` ran out of memory before two `EF` of a marking were judged.
- **Cause:** Claims of one kind were judged in canonical order, each to its end. `deadlock` and steps counted as cheap as markings, though they need all moves.
- **Fix:** Within a kind, formulas with fewer searches come first, and markings come before moves. The loops whose length depends on the states pay into a `ClaimTurn`: fixed points of fairness and of idle switches, and the layers of a composed wait. After 64 rounds or 8,192 layers, a claim goes to the back of the queue, and its next turn is 16 times as long. The last one left has no limit.
- **Test:** `ClaimJudgeTest`: `aQuickClaimDoesNotWaitForASlowOneOfItsKind`, `aClaimThatProvesSlowGivesWayToOneOfTheSameForm` and `whatTheMarkingsTellIsJudgedBeforeAnyMoveIsListed`.
- **Cost:** A claim that gives way begins again, so it can take up to about twice as many rounds.
- **What failed, or is left:** Judging the others in the middle of a slow one would repeat nothing, but would hold the sets of all slow ones at once. A single long search cannot give way (`aClaimThatIsSlowInOneSearchGivesWayToo`).
