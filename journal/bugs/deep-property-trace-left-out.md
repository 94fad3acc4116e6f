# deep-property-trace-left-out: a failing property loses its trace in twice the memory of the count

**Found by** a tester, which is a model.

**How it showed.** `live m0` of a plant that is counted in 30m failed with an empty trace in 44m to 60m. A time lock in 206,764 states lost its trace in the same way.

**Cause.** The backward search for a path logs why each set was new, and the log keeps all those sets alive. It gave up once less than a third of what the owner held was free. Claims and time locks have no other search.
A trace that ran out of memory outright, for example while the owners listed their moves, failed the task and took the known verdicts with it.

**Fix.**
- When memory is short, `PathPass` forgets the older half of its log, but never the start's own step. The walk then ends early, at a state that was met sooner, and `OwnedSets` searches again from there.
  All properties, time locks, standstills and zero-time cycles that are judged on explored sets take their paths from there. A sighted goal gets one such search, since it has the forward search on disk to fall back on.
- If a trace still runs out of memory, the task first gets all the nodes that can be had. Then `AfterCount` ends with the verdicts that it knows. Time locks that were found stand too.
- An `AG` of a marking or of `not deadlock` that so lacks its trace gets it from the further task of `DroppedClaims`, which may go to disk. Without that, the second step would have lost a trace that the failure of the task used to give.

The case has its 39 steps from 32m, and at 30m the verdict itself does not fit. `AG`, `AG AF`, `leads to` and `live` together have theirs in 44m.

**Not taken.** To salvage the verdicts from the task's interim answer in the job: on a cluster that is reported only now and then, so a quick failure would miss it.

**Tests.** `OwnedSetsTest.ownersWithNoRoomForTheLogOfASearchFindItsPathPieceByPiece`, on one owner and on three, and `DroppedClaimsTest.aTraceThatDoesNotFitCostsNoVerdictAndIsSoughtForwardsIfItCanBe`.

**Cost.** Only where memory is short: up to one backward search for each step of the trace, and 1,000 for a path, for which the verdict waits unless there is a time limit. On a cluster such a task may start again on more nodes. No format changes.

**Later.** The verdict of a formula such as `(AG p) and (AG q)` needs no lists of moves, and its trace does. `DroppedClaims` now takes any such questions that `and`, `or` and `not` join, and follows the operand that
`CtlCheck` would (`DroppedClaimsTest.aConjunctionHasItsTraceThoughTheMovesDoNotFit`, `questionsOfWhatIsReachableMayBeJoined`). They are also decided if their task ran out of memory.

**Left.** Other formulas still lose their traces (`DroppedClaimsTest.anotherPropertyHasItsTraceThoughTheMovesDoNotFit`, expected to fail). A trace that runs out of memory also ends the search for the other claims' traces. The searches of a composition are unchanged.
