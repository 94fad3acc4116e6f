# A quicker change of leader, and where a lost node's seconds go

[The last entry](three-misses-of-the-site.md) left short jobs at 3 to 6 s when the leader is killed, and `LeaderWatch` without a test.
"Busy" figures are single runs of five nodes on five cores of a shared machine, at a load of 60 to 100.

## What was wrong with the watch

It used Ratis's trial vote. Ratis's source shows that a member that grants one takes that for a sign of life, and refuses the next for a whole timeout.
So five members can spend each other's votes. And two of three could both stand: the first log that I read shows it. Neither could lose data.

The members now ask each other a question of their own, which changes nothing: have you lost the leader too, and am I better placed? One objection stops a candidate.
Since a majority has each had two calls fail, nobody need wait for the election timeout. A busy leader fails no call, so it has as long as before.

| From the leader's death to the next lead, 15 times in one process, s | Three members | Five |
|---|---|---|
| Before | 0.7 to 1.3 | 0.7 to 1.4, and once 3.0 |
| My first version | 1.5 to 3.4 | 1.5 to 4.6 |
| Now | 0.1 to 0.35 | 0.1 to 0.35 |

The first version passed all its unit tests. But the trial vote had also fetched the guard's tickets, so every early election was lost, and Ratis quietly made up for it.
`DeadLeaderTest` therefore looks at the votes themselves, with the real Ratis and guard.

## A new leader is starved, not cold

I had meant to warm its code up. A profile showed that its thread needs only about 0.2 s of a core to take over. It shared that core with a composition, the reading of models, two compilers and the collector.

| Busy | From standing until all nodes have joined, s | Outcome |
|---|---|---|
| With the new watch | 2.4, 3.1 | |
| Compositions, searches and the optimising compiler at nice 8, set from outside | 1.7 | Not built. It also took the median of 300 kB jobs from 3.0 to 1.6 s. But a node outside a scheduling group of its own would lose its core to any rival, and look sick. |
| `ElectionPause`: members pause their checks during the change, for 2 s at most | 1.7 | Compositions do not pass the common poll often |
| The same, and compositions pause too | 1.2 | Kept. The reading of properties was added later, and not timed alone. |

A scheduling group for each node, with priorities within it, is the next thing to try. It would help every short job, and not only those of an election.

## On a machine of their own

Three runs each of `bench short-jobs`, on five cores. The first four rows ran side by side, and so did the next two, and the last two beside other benchmarks. In the first run of each group, the host was busiest.
The commits also differ by other work, so the gain is not all the election's.

| Fault | Commit | Median, s | 99th percentile | Longest of jobs 15 to 19, which meet the fault |
|---|---|---|---|---|
| The leader is killed | 0bf5e892 | 1.7, 0.9, 1.1 | 9.2, 3.9, 4.8 | 10.4, 4.5, 5.3 |
| | c442375d | 1.6, 0.9, 1.1 | 4.1, 2.7, 2.6 | 3.9, 2.6, 2.2 |
| The same, with models of 300 kB | 0bf5e892 | 2.4, 1.6, 1.7 | 9.6, 5.8, 5.6 | 10.9, 5.9, 6.2 |
| | c442375d | 2.4, 1.7, 1.6 | 7.0, 3.9, 2.8 | 7.9, 4.9, 3.0 |
| The leader is killed | 655cb7e3 | 1.4, 1.0, 0.9 | 4.0, 3.2, 3.9 | 3.7, 2.8, 2.5 |
| None | 655cb7e3 | 1.5, 0.9, 0.9 | 3.2, 2.4, 3.4 | |
| None | 6dbc672c | 1.0, 1.0, 0.8 | 4.1, 3.7, 3.5 | |
| A node is killed | 6dbc672c | 0.8, 1.0, 0.8 | 2.5, 2.4, 2.1 | |

The jobs that meet the election take about half as long. **But 3 s is not held**, with or without a fault, since the slowest jobs are now mostly those of the night's first seconds.
I had taken the election for the whole miss. Earlier runs without a fault gave 1.9 to 2.1 s, and I did not find out whether the machine or the code has changed since. At 0bf5e892 the first jobs were as slow.

In the busy traces, such a job's task took up to 0.3 s of a core, probably for code that is not yet compiled, and 1.3 s by the clock. A 300 kB model waited up to 2.8 s to be read.
So about a fifth of a core is what stands between these jobs and their second. Nodes on machines of their own warm up first, which the benchmark's do not.

## A killed or stuttering node: nothing changed

Traces of a pallet loop of 2.7e9 states on four nodes, busy:

| Fault, and the search's age | Notice, s | Start and load | Repeat | Last checkpoint before it, s |
|---|---|---|---|---|
| `kill`, 14 s | 0.1 | 1.3 | 4.4 | 4.6 |
| `kill`, 21 s | 0.2 | 2.2 | 9.5 | 7.5 |
| `stutter`, 14 s | 6.1 | 2.8 | Not timed | 1.9 |

The new attempt starts 2 to 20 ms after the notice. I guessed that loading waits for the sick node's files, but a holder in the group is always asked first.
In a profile of the loading, the workers took 42%, the JVM's collector 34% and the compilers 11%.

**The limit.** A checkpoint held this group for 0.3 to 0.7 s, and grows with the search. To hold 6.5 s at an age of 21 s, one would be needed every 3 s, for a seventh of the time, and soon after no interval would do.
[Closer checkpoints](eight-times-on-sixteen.md#cheaper-checkpoints-cost-more) cost every search, and save something only in the rare one that loses a node, so I left their spacing.
A stuttering node costs two or three pauses and then a kill. To act on the first pause would drop a node for one long collection.
Both targets need [survivors that keep their tables](the-cost-of-a-lost-node.md#the-limit).
