# Paths that no result needs crowd out real traces

Found by a fixer, which is a model, and recorded in two tests of `TraceBudgetTest` that were expected to fail.

**How it showed.** A finding behind a switch came without its trace of 130,003 steps, because the path to another switch, with nothing behind it, had 125,000.
Findings in configurations that are never entered did the same.

**Cause.** A task and its job must limit the paths that they hold before they know which configurations are entered, and which have findings.

**Fix.** `CrowdedPaths` asks again, as a further task after the count. For a finding that gave way in the job it asks for the same task, which the store mostly has, and only if the
result has room. For exits it asks for the task with all others closed. A larger budget in the job was no way: the exits of one task compete before the job sees them.

**Tests.** The two of `TraceBudgetTest` now drive a whole job, in twelve orders of its answers, since the agenda alone asks nothing again. `LongTracesTest.anExitThatLeadsToNoFindingLeavesRoomForOneThatDoes`
has the real limit.

**Cost.** Only where paths have given way: up to two more tasks for each group of configurations.

**Left.** The path to an urgent exit still takes room (`LongTracesTest.anUrgentExitThatLeadsToNoFindingLeavesRoomForOneThatDoes`, expected to fail), and so does that to a planned end, which the JSON result shows (`LongTracesTest.aPlannedEndLeavesRoomForAFinding`, expected to fail). A job that fails or stops, and a query, ask nothing again.
