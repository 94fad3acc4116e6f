# Work that ended its nodes without a sign was never given up (KC4, KH5)

- **Found by** a reviewer, a model. The fix for jobs that failed from faults alone (KN2) caused it.
- **Showed as** a job that went on ending nodes for ever, if they died without last words, as when the kernel kills them.
  And in the other direction, a job never ended if all workers crashed under load and the catalog had one member.
- **Cause.** Nothing told such work from faults, or from bad nodes.
- **Fix.** Two controls tell them apart.
  - The work's pauses rule out chance (`LossTrail`). Thirty nodes in a row must be lost under it and none elsewhere. Each must have been up during the pause for over twice as long as any lasted under the work.
  - Other nodes rule out bad ones: the losses must include a member, or ten machines. If the catalog can spare no member, the job may run on one after 12 losses.
    The catalog notes that, so that no later leader allows it again.
- **Dropped on paper.** To count calm losses one by one. Kills once a minute fall into step with a pause of a minute, and each then looks like the work's doing.
- **Tests.** In `CrashingNodesTest`: `aTaskThatEndsEveryNodeThatReturnsWithoutASignIsGivenUp`, `aTaskThatEndsItsNodesWithoutASignEndsAnOnlyMemberOnceAndIsGivenUp`, and for the other side `crashesAtASteadyRateNeverFailATask`.
  `OrdinaryFaultsTest.aTaskDoesWithoutCrashingWorkersThoughNoMemberCanBeSpared` was an expected failure.
  On three processes, a job whose workers were killed 16 times ended on the only member, with the right count. Giving up takes most of an hour, and was shown only in the simulation.
- **Cost.** Someone who for that long kills only the node that has just begun one job makes it fail. Guilty work ends each following member once, or an only member once.
- **Limits.** Work that takes over 15 minutes to end a node is not given up. A new leader starts the count again.

## Several such jobs

Each ended nodes during the other's pauses, so none was given up. A loss no longer speaks for chance if it is the third in a row that came soon after another piece of work had paused.
It only divides the pause, whose longest calm part must still be far longer than any try. Without that condition, many innocent tasks would explain each other's losses under steady faults.
Tests: `twoTasksThatEndTheirNodesWithoutASignAreGivenUp`, which was an expected failure, and `crashesAtASteadyRateFailNoneOfManyTasks`. It takes most of an hour, and was shown only in the simulation.

## What stays open

Such work still takes a second member if the nodes stay down for 30 s. `OrdinaryFaultsTest.aJobGoesOnThoughEachNodeThatItMovedToWasKilled` kills the node of each try until a member is down, and demands that the job goes on.
`aTaskThatEndsItsNodesWithoutASignTakesAtMostOneMember` does the same with fewer nodes, and demands that it does not. No sound rule on the pattern of losses meets both. That needs a sign from the machine, or a catalog in a process of its own.
So does work that ends a whole group at once.
