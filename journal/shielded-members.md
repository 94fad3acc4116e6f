# Keeping jobs off the catalog's majority

Replaced: [members now work in a child process](members-work-in-a-child.md).

## The problem

A job that crashes all its nodes at once could take most members down, since members took tasks in clusters of up to 200 nodes, and the leader in those of up to 24.

## The options

The last two were run against the simulated tests. Nothing was timed on real nodes; the cost is the share of the cores.

| Option | Idle nodes of 8, 16 and 100 | Verdict |
|---|---|---|
| From eight nodes on, no member takes work | With five members, 5 of each | Not built for its cost. |
| From eight nodes on, no named member ever takes work | 3, or 5 of five named | Tried, and not kept. 18 tests failed. A `--spread 8` on eight nodes never started, a task that needed all nodes' memory failed, and so did a job when only the members had room on their disks. |
| Three members take only work that cannot do without them | 3 | Built first, and [replaced](#a-minority-for-each-job). With three or five members that is a majority. The leader is one of them, and then named ones. |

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
| Keep three idle, and let the operator run a further node beside each | Chosen at first. A crash ends only that process, and the night takes about as long as before. Without it a night on eight machines is a third slower than in 0.6.0. |

## A minority for each job

A third of a night is too much, and a second node by hand is no default. The aim is that no *job* takes the catalog down, which needs no idle member.
Now the members that a job works on, and those that are down, are together a minority. A night has hundreds of jobs, so every member has work.
A member counts as down as soon as it is silent, or a group that it was in has broken, so that a job cannot move on to the next before the leader has noticed. Members drive no jobs.
This one rule replaced the choice of three, the stand-in with its 30 s, and the member for a trial.

The same simulated night, in seconds:

| Machines | No shield | Three idle | **A minority for each job** |
|---|---|---|---|
| 8 | 140, 139 | 203, 180 | 144, 135 |
| 16 | 105, 106 | 122, 118 | 107, 101 |

On eight real processes with five members, 20 revisions kept all eight busy, and one search had the three other nodes and two members.

| Option | Why not |
|---|---|
| A task gets all members once it has run elsewhere for some seconds | A search that has grown is what crashes nodes. Any wait would only be fitted to the moment at which a test crashes them. |
| Members work in a child process | It alone gives one job every machine and no member. It needs a further port on every machine that may become a member, and a second JVM's memory. Not built. |

**What it still costs:** one job alone gets six of eight nodes with three members, and five with five, unless it has `--spread`. In the simulation its search has 25 million states after 10 s, and 31 million on all eight.
**What it gives up:** two jobs that each crash a member at the same moment now take a majority of three, as three do of five. Idle members were safe from that. Revisions of one model may well share such a defect. The catalog then stalls until one of them restarts, and loses nothing.

The job that kills its nodes without a sign, where nobody restarts any, stays a known issue. `OrdinaryFaultsTest` has a job that must go on after all workers and one member were killed under it by chance, and the leader sees the same in both cases.

## Several jobs that crash their nodes

A tester, a model, simulated revisions that each crash their nodes after 8 s, which are restarted 10 s later. The exposure was worse than stated above. It needed no one moment, and it never ended:
each stall brought a new leader, which knew of no crash and gave each job a member again.

Now a leader counts the members that it has lost, and those whose process is younger than the jobs that it has inherited. With two of them, all jobs share one minority, chosen by name and without the leader.
That lasts until no member has crashed for five minutes, so such revisions keep it up themselves. Work under which nodes were lost takes further members only from that minority. Members that are told to stop do not count.

Seconds of 500 without a majority:

| Nodes | Revisions | Killed, before | After | Broken down, before | After |
|---|---|---|---|---|---|
| 8 | 2 | 148 | 13 | 136 | 14 |
| 8 | 6 | 261 | 12 | 292 | 12 |
| 8 | 300 before, 40 after | 250 | 10 | 241 | |
| 20 | 2 | 173 | 13 | 39 | |
| 20 | 6 | 243 | | 258 | 12 |

The first stall stays, as a known issue with a test. Before the first crash such a night looks like a sound one, so only idle members or a child process could prevent it. Revisions that take over five minutes to crash a node may repeat it.
The cost is that a majority of the members idles for five minutes after a power cut in mid-night. By the table above, that slows eight machines by a sixth for that time, and is lost in the noise from 32 on.

## Tests whose expectation changed

`ShieldedMembersTest` forbids that one job has all of eight nodes, and some older tests of `SchedulingTest` expected just that. Both cannot hold. These differ from what they asked before there was a shield:

| Test | Change |
|---|---|
| `aGroupWhoseLinksFailAgainAndAgainIsHalved`, `aGroupGivesUpItsNodesWhileItsFirstComposes` | Two more nodes, so that the job has as many. The assertions are the same. |
| `tasksThatDoNotFitSideBySideTakeTurnsOnMoreNodes` | Three more nodes. Its two turns for each task hold for its seed. **Wrong guess:** that the shield had broken it for other seeds. Without any shield it holds for six seeds of ten, since a task may be suspended both when the groups need two nodes and when they need three. Leaving more room to grow gave 11 of 20 for 9, and slower runs. |
| `aNewTaskTakesCoresFromARunningGroupWhichGetsThemBack` | 98 cores of 100, for 99 |
| `theLeaderOfALargeClusterTakesNoTaskHoweverMuchWaits` | The same tasks and assertion, in four jobs |
| `aGroupThatLosesAMemberWithTheLeaderResumesAsAGroup` | On eight nodes, with its 30 million states, it has `--spread 8`. Without that it runs on seven, with seven eighths of those states. |

In `ShieldedMembersTest`, a job whose workers have all crashed now keeps its one member, where it had none for the first 30 s.

A second reader, a model, compared these with the tests before the shield:

- The tests with two more nodes, the 98 cores and the group that loses the leader are as strict as the shield allows.
- `theLeaderOfALargeClusterTakesNoTaskHoweverMuchWaits` had also had its wait cut from 20 s to 10 s. It is back, and passes.
- `tasksThatDoNotFitSideBySideTakeTurnsOnMoreNodes` **was eased**: three more nodes give its job nine, where it had eight. With eight a task takes three turns. That case is back as a known issue. It costs a restore, and no work.
- `ShieldedMembersTest` had only one crashing job at a time, which hid the repeated stalls above. It still has only three members.

## Left as it is

A further reader, a model, found no fault in the shared minority. It weighed having all jobs share it from the start, which would end the first stall and need less code. That leaves three of five members idle,
so a night on eight machines takes a third longer, to spare a stall of 10 to 14 s that loses nothing. It is not built. From 200 nodes on, no member takes tasks anyway.
