# Later failures of a large line had no likely cause

Known issue KN15, without a case. The developers who listed it are models.

- **Showed:** Of 200 failures in a net of 30,000 places, the last had no hint.
- **Cause:** Each failure built the graph of all waits again, and paid for the whole net. A run of the line could use only a 25th of the budget, even if it was the only one.
- **Fix:** The waits are followed from the instances concerned, through one index for each configuration, and only those on the way are paid for. A run may take half of what is left. The result's budget is unchanged, so hints still cost seconds at most.
- **Test:** `JamTest.eachOfManyFailuresOfALargeLineHasItsCause` and `aJamHasItsCauseBesideHundredsOfPartsThatKeepMoving`.
- **Cost:** A failure in a line with hundreds of moving parts can take a second or two longer, where it had no hint before.
- **Still open:** The line is run once from each different last state, with the plain interpreter. `JamTest.failuresThatEndInManyStatesOfABusyLineEachHaveTheirCause` is expected to fail. A budget for each failure would bring back [checks that take minutes](stress-time-limit-after-count.md).
