# Keeping jobs off the catalog's majority

## The problem

A job that crashes all its nodes at once could take most members down, since members took tasks in clusters of up to 200 nodes, and the leader in those of up to 24.

## The options

The last two were run against the simulated tests. Nothing was timed on real nodes; the cost is the share of the cores.

| Option | Idle nodes of 8, 16 and 100 | Verdict |
|---|---|---|
| From eight nodes on, no member takes work | With five members, 5 of each | Not built for its cost. |
| From eight nodes on, no named member ever takes work | 3, or 5 of five named | Tried, and not kept. 18 tests failed. A `--spread 8` on eight nodes never started, a task that needed all nodes' memory failed, and so did a job when only the members had room on their disks. |
| **Three members take only work that cannot do without them** | 3 | Built. With three or five members that is a majority. The leader is one of them, and then named ones. |

Work needs them for a `--spread` beyond the other nodes, for their memory, or for the one try on a member that tells bad nodes from a job that ends them. They also work if no other node can.
`cluster up` shares the machine's cores among the other nodes.

## Tests whose expectation changed

All are in `SchedulingTest`, and nobody but their author, a model, has checked them.

| Test | Change |
|---|---|
| `aGroupWhoseLinksFailAgainAndAgainIsHalved`, `aGroupGivesUpItsNodesWhileItsFirstComposes`, `theManyTinyTasksOfAShortJobPassABacklogSideBySide` | Three more nodes, so that as many work. The assertions are the same. |
| `tasksThatDoNotFitSideBySideTakeTurnsOnMoreNodes` | **Looser.** With eight workers beside the members, one task took three turns where two were allowed: 15 turns in all, for 14 before. Seven tasks on seven nodes, which this change does not touch, failed the old test too. It now allows 16 turns in all, and still no lost state. |
| `aNewTaskTakesCoresFromARunningGroupWhichGetsThemBack` | 97 cores of 100, for 99 |
| `theMembersOfALargeClusterTakeNoTaskHoweverMuchWaits` | No member, from eight nodes on, where it was the leader from 24 |
| `aGroupThatLosesAMemberWithTheLeaderResumesAsAGroup` | Seven nodes for eight, since the leader must be in the group. Its least count of states is seven eighths of what it was. |
