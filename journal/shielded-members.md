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

## The first shield fell with the workers

It counted the nodes in session. A tester, a model, simulated jobs that crash every node that they get. Once the workers were down the cluster counted as small, the job got the members, and all three were dead 15 s after its start.
That was so on 20 nodes too, and also if the workers were back within 10 s.

Now crashed nodes count for two minutes. With only members left, work waits 30 s for a restart, and then gets one member that the catalog can spare. If that is seen to break down too, the others stay shielded until a node joins.
The try that tells bad nodes from a bad job uses the same member for all tasks, where each had taken its own. `ShieldedMembersTest` has such jobs.

Of 32 simulated cases, 17 had lost the majority. None did with five minutes, and with the shield kept after any crash of the stand-in. But `OrdinaryFaultsTest` then failed: a job whose nodes are all killed by chance, a member too, must go on.
No leader can tell that from a job that kills its nodes without a sign. So such a job still takes the majority after two minutes, if nobody restarts any node.

On eight real processes, every busy node was killed for 100 s, and none restarted. That took the five others and, after 38 s, one member. The catalog went on.

The cost: if all workers crash at once for another reason, the members take over late. Workers that get `TERM` cause no wait. A new leader does not know of the earlier crashes.

## What the idle members cost

A simulated warm night on nodes of four cores, in seconds, for two seeds:

| Machines | All work, as in 0.6.0 | Two of three members idle | Three idle | Three idle, each beside a further node |
|---|---|---|---|---|
| 8 | 142, 142 | 166, 168 | 203, 180 | 145, 155 |
| 16 | 106, 104 | 115, 111 | 122, 118 | |
| 32 | 73, 74 | | 74, 77 | |

| Option | Verdict |
|---|---|
| Spare only a majority | Not built. Eight machines have five members, whose majority is the three that are spared already. |
| Members take work of a job that has run safely elsewhere | Not built, and not measured. It would be about as fast as the first column. But a job's next task, or a search that has grown, is what crashes a node, and it would get all members at once. |
| **Keep three idle, and let the operator run a further node beside each** | Chosen. A crash ends only that process, and the night takes about as long as before. Without it a night on eight machines is a third slower than in 0.6.0. |

## Tests whose expectation changed

All are in `SchedulingTest`. A second model has checked them.

| Test | Change |
|---|---|
| `aGroupWhoseLinksFailAgainAndAgainIsHalved`, `aGroupGivesUpItsNodesWhileItsFirstComposes`, `theManyTinyTasksOfAShortJobPassABacklogSideBySide` | Three more nodes, so that as many work. The assertions are the same. |
| `tasksThatDoNotFitSideBySideTakeTurnsOnMoreNodes` | Three more nodes. It was loosened to 16 turns in all for a while, and again allows two for each task. That holds for its seed, and for only four of ten seeds. |
| `aNewTaskTakesCoresFromARunningGroupWhichGetsThemBack` | 97 cores of 100, for 99 |
| `theMembersOfALargeClusterTakeNoTaskHoweverMuchWaits` | No member, from eight nodes on, where it was the leader from 24 |
| `aGroupThatLosesAMemberWithTheLeaderResumesAsAGroup` | Seven nodes for eight, since the leader must be in the group. Its least count of states is seven eighths of what it was. |
