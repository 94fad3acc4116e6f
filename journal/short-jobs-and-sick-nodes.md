# Short jobs, sick nodes and cheap stops

All figures are from one machine of 32 cores that others kept at a load of 30 to 130, with nodes of one thread as processes. Each is one run unless two are given.

## A short job behind the night

Behind 300 revisions on five nodes, 20 of 20 jobs of two states were given up after 30 s. The guess was that compositions cannot be suspended. The code and the backlog's counts show three queues:

1. All drivers' seats were taken (240 jobs under way, 65 queued), and jobs that had lost theirs went first.
2. A node reads models on one thread, oldest first.
3. To the allocator a tiny task looks like any unknown one, so it is behind those of 76 other owners. The shared cores were held by unknown tasks that had turned out long.

The three changes went in together, and were not measured apart: extra seats and threads of their own for small models, and `ExpressLane`.

| Option for the cores | Outcome |
|---|---|
| Keep a core free | Not built: a fifth of five nodes, and the first unknown long task takes it. |
| Let each owner overbook one task | Not built: 77 owners on 5 cores, with their memory. |
| Try a task as a guest, hidden from the allocator | Median 0.31 s. But the trial's work made the task look longer than all fresh ones, and a simulated job took 345 s in place of under 14. |
| The same, with the task still waiting in the allocator's eyes | Kept. A stopped trial leaves no trace, and a guest whose turn comes goes on in place. |
| A full lane makes newcomers wait | Median 1.16 s, p99 6.9 s. Just after a night was submitted its jobs held all places, for 8 s each. |
| The oldest job's guest gives way after 1 s | Kept. Median 0.47 s, p99 2.9 s, with a worker killed. |

Seating express jobs before all others moved drivers about in simulated nights, for no gain, and one such night then missed its bound on idle cores. They now get extra seats only when they find no other.

With the leader killed the median was 1.0 s and p99 4.0 s. In an earlier run, with a client that waits 30 s for a member, submissions waited up to 5.6 s for the election, and were then answered in 0.4 s. The takeover no longer holds new short jobs back.

### Large models, and the change of leader

Jobs of 300 kB with nothing to compute, in single runs:

| Step | p99, s |
|---|---|
| No fault. Before; with a thread for each job's first 5 s, newest first. These models had a typing error, so only reading was timed. | 7.2; 1.0 |
| The leader is killed. The new one seats the night again, which fills all seats of four nodes. | 9.0 |
| An owner's only job gets an extra seat, whatever its size | 4.5 |
| A short job of the lost leader goes on once all other nodes are back | 3.6; with tiny models 2.8 and 2.8 |

Before the last two steps, three runs each on a machine of their own gave 5.4, 5.7 and 18 s at 48aed045, and 3.0, 4.7 and 5.8 s with the extra thread.
What is left is the night's first seconds on cold nodes, and the election. A follower in Ratis sleeps for a whole timeout before it looks, so by a simulation two of them notice a death after 2.0 s at the median,
and 3.2 s once in a hundred. A window of 1.2 to 1.5 s would give 1.6 and 2.5 s. It was left, since a busy leader would also be replaced sooner.

The last step failed the fault simulation at first: a guest began and was stopped within the takeover, and a late node's older attempt was then adopted. Such an attempt is now dropped.

## Measuring a node

A node is slow in three ways, and no one measure sees all. A timed sum sees a hot processor, but not a quota or a rival process, since a thread that wakes gets its core at once.
Late naps see a process that stands still. Linux's count of each thread's wait for a core sees rivals. `SpeedMeter` multiplies the three. Only late naps were tried on real processes.

- Excusing all of the collector's time called a stuttering node well for 6 s, probably because a pause had fallen into a collection. Now no more is excused than the process has worked.
- An idle node cannot see rivals. So on one overloaded machine the busy nodes looked slow beside the idle ones, and their exercises slowed each other. Nodes that share an address now leave rivals out. At most half are set aside, and a run gives up work for it only once.

## Moving off a node

A slow node and one that has had `TERM` both still answer, so one class serves both. The model has 1.3e9 states, and the fault comes after 20 s on four nodes.

| Fault | Named or ended after, s | Task, s |
|---|---|---|
| None, on three nodes | | 56, 54 |
| `TERM` | 2.5 | 51 |
| A fifth of the speed | 4.4 | 61 |
| 0.1 s in every 2 | 8.1, 8.1 | 85, 98 |
| `KILL` of the coordinator | | 71 |
| `TERM`, with `--spread 4` | 3.3 | 66 |
| `KILL` of the coordinator, with `--spread 4` | | 66 |

The aim of 1.3 times is missed for the node that barely runs: it hands its states over at its own speed while the group waits. Going back to the checkpoint would be cheaper there, as the kill shows.
A rule that weighs the two is the next thing to try. Nothing was done to make a kill cheaper.
