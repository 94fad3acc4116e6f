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

## Urgent exits and planned ends

**Cause.** An urgent exit bears on the states, so it could not be closed. A planned end is a deadlock to the engines, and competed with the findings in its task, in the job and in the result.

**Fix.** No exit is closed any more. `WantedPaths` asks for an exit as the violation of an invariant, whose paths have another room than those to exits. A finding that had no room beside a
path to what is no finding is asked for in the same way. In that task each configuration whose deadlock or standstill is not wanted has one more exit, always open, which changes no state and leaves
it neither. In the job and in the result, planned ends come after all findings.

**Wrong guess.** At first only planned ends got that exit when a standstill was wanted. An allowed standstill on the way then took the room.

**Tests.** The `LongTracesTest` cases with an urgent exit or a planned end, and `TraceBudgetTest.aFindingThatGaveWayToPlannedEndsIsAskedForAgain`.

**Cost.** A planned end now loses its trace where a longer finding did. Where paths have given way, a group can have up to six more tasks.

**Left.** A job that fails or stops, and a query, ask nothing again.
