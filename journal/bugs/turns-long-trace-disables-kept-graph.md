# One very long path keeps a graph from answering

Case `turns-long-trace-disables-kept-graph`. Found by the tester `turns`, which is a model. 22f48e5 does not have it.

**How it showed.** With a planned end 400,000 steps deep, every query and every edited invariant explored all states again.

**Cause.** The fix of `reuse-kept-graph-keeps-trace-left-out` made `GraphQuery` refuse every path that was left out, also one that no search can give.

**Fix.** A path that gave way is `CROWDED_OUT`, and only one that exceeds the limits by itself is `TOO_LONG`. That mark alone is not enough: a search stops at the room that
shorter paths have left, so beside any other finding it never learns that a path is too long. So a path that gave way is also carried over while the task still asks for
all the paths that took the room. The same holds for the traces of properties.

**Tests.** `GraphReuseTest.aPathThatIsTooLongByItselfDoesNotKeepTheGraphFromAnswering` and `aPathThatGaveWayIsSoughtAgainOnlyOnceItsRivalIsGone`. The second replaces
the `TOO_LONG` row of `pathsThatTheKeptSearchLackedAreSoughtInEveryWay`, which demanded the bug. `LateTracingTest` and `SmallLimitsTest` expect the new mark.

**Cost.** One more value in stored outcomes, under the keys that this release has raised already. An edit that removes a rival of a path that is too long computes the task once more.
