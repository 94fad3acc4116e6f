# history-large-task-starves

Found by the tester `history`, a model. A task that needed two nodes for its memory never started while another owner had short jobs queued.

**Causes.** Cores were kept for the starved task, but short tasks could always share them, and ended before they could be suspended. With `--spread`, the task waited
for wholly idle nodes, and nothing made any.

**Fix.** Short tasks wait while a starved task gathers its cores. They still pass if it waits for a composition that has run for over half of its own wait, since
that may last for hours. A spread task that has waited for 15 s has the searches on its nodes suspended, and nothing else starts there until it has.

**Tests.** `StarvationTest.aTaskThatNeedsEveryNodeEndsBesideABacklogOfShortJobs`, and `shortTasksStillPassWhileALargeOneWaitsForALongComposition` for the other side.

**Cost.** Short tasks wait for as long as the running ones take to end or to have their turn.

**Not changed.** Spread tasks keep their nodes to the end, so four long ones on each core still hold up a fifth.

**Later.** Spread tasks now [take turns](spread-tasks-hold-up-others.md).
