# One very long path keeps a graph from answering

Case `turns-long-trace-disables-kept-graph`. Found by the tester `turns`, which is a model. 22f48e5 does not have it.

**Open.** It came with the fix of `reuse-kept-graph-keeps-trace-left-out`. `GraphQuery.carryOver` refuses every path that was left out, also one that is too long by itself, so each query and edit explores again.
That costs time, where the earlier bug cost a trace. To try: give a path that gave way to a shorter one a mark of its own. `pathsThatTheKeptSearchLackedAreSoughtInEveryWay` must then use that mark.

**Test.** `GraphReuseTest.aPathThatIsTooLongByItselfDoesNotKeepTheGraphFromAnswering`, expected to fail.
