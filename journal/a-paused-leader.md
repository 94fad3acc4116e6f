# Short checks beside a paused leader

## The problem

With the leader paused once in each 46 s, the slowest 1% of short checks [took 6.4 s](short-revisions-first.md). The aim is 4 s. An election takes about 2 s of that, and nobody knew where the rest went.

Each figure below is of five clusters at once on a machine of 32 cores, three times over. A cluster has five nodes of one thread on six cores, and gets three checks a second from 120 uneven owners.
"Calm" are the checks that began more than 3 s before the pause or 8 s after it.

## What was found, and each gain

| Cause | Mend | Checks | Slowest 1% | The same when calm |
|---|---|---|---|---|
| | As before | 2,085 | 6.4 s | |
| A call during the election got 503, and the client then tried the paused member | A member holds it for up to 3 s. After that long without a leader it holds none, since it may be cut off. | 2,024 | 5.3 s | 2.2 s |
| The paused leader holds a part of the store. Each miss waited 1 s for it, several in a row, and a write 3 s. | A worker that changes leaders asks the former one's store, and ends all waits for it unless it answers in 0.2 s. | 2,032 | 4.4 s | 3.8 s |
| For the first 2.5 s of a lead, only the express lane ran tasks: one job at a time on four cores. The slowest checks all ended just after that. | That wait ends 0.4 s after all nodes but one member are back, unless a search on several nodes was reported. | 1,983 | 5.5 s | 5.5 s |
| | The same build again, on a quiet host | 2,099 | **3.45 s** | **1.82 s** |

The third row was measured while the host kept the cores waiting for 57 to 167 s a run, against 6 to 17 s in the second. Its calm figure shows that.
In the fourth, the host held the first run back for 488 s, and its slowest 1% took 6.9 s, mostly before the pause. The other two ran undisturbed, with 2.6 and 3.3 s, or 2.9 s for their 1,313 checks.
The last row had under 10 s of such waits a run. **It meets both aims**, of 4 s and of 2 s when calm, though its worst run alone took 4.07 and 2.01 s, and its slowest check 7.0 s.
The host thus differs more between the rows than some mends gain, and other changes lay between their builds.

`check` lost 3 s in each command while the paused member was first in its list. It now asks a member that has not answered in 0.3 s whether it lives, and 0.3 s later the next one.
If that one answers first, it gets the request. Commands 13 s after the pause took 0.9 to 2.3 s, and 1.0 to 2.2 s before it, where they had taken about 4 s. One that meets the pause itself took 2.8 to 4.1 s.

## Measured again

A model that wrote none of this ran the same layout on 011166c87, for 47 s a run. The waits are the seconds for which the host held the machine's cores back.

| Phase and client | Checks | Slowest 1%, s | In each run, s | Waits |
|---|---|---|---|---|
| Calm, at the peak | 2,183 | **1.85** | 2.11, 1.37, 1.82 | 3, 5, 1 |
| Paused. The client leaves a silent member as `check` does, and asks a follower first. | 2,148 | **7.1** | 4.86, 8.39, 3.94 | 239, 512, 59 |
| The same, and it asks the leader first | 2,068 | **6.4** | 3.89, 8.27, 2.87 | 174, 642, 0 |
| Paused. The client waits 10 s for a silent member. | 2,116 | 10.9 | 10.4, 11.1, 10.6 | 6, 4, 1 |

The calm aim is met. **That of 4 s is not confirmed on 2,000 checks:** the host disturbed five of the six runs, and the one quiet run has 663.
The last row measures its client's patience. In eight of its 15 clusters no check met that wait, and their slowest 1% took 1.7 to 3.1 s, of 1,134 checks. So a script must leave a silent member as the command does.

`submit` of 300 small revisions to five new nodes took 6.3, 7.1 and 4.6 s, one after another, just before the disturbed runs.

## What was rejected

| Option | Why not |
|---|---|
| Send each request to two members | It doubles every upload, and most requests need no second try. |
| Pass over any store node that is 1 s late | A busy night has many such, and each would cost 10 s of misses. |
| Shorter elections | A leader that collects garbage for a second would be replaced. |

**A wrong guess:** that the work after the election was slow since the nodes had to find the new leader. All had its session within 0.3 s. A log of every wait in the store showed the cause.

## What a tester found

A model that wrote none of this read the hold, the client's probes and the store's doubt, and found no way to a second job or a stale answer. Each repeat carries its key, and each answer that can age is confirmed.

Both the early end and the express lane counted the nodes, and took any one that was missing for the lost leader. If the former leader was alive, the last worker to join could lose its running task to a second attempt, in a simulation after a delay of 0.6 s.
The missing node must now be a member. The former leader's own tasks are still given up if it returns over 0.4 s after the others, where it had 2.5 s. That costs their work since the last checkpoint.

## The limit

A follower stands after 1.2 to 2.1 s of silence, and the new leader served about 0.3 s later. A check that arrives with the pause, or that the paused node was working on, cannot begin before that.
So the slowest take about 2.4 s and their own time, which is up to 1.5 s, on four nodes that have seven checks waiting.
