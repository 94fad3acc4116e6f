# A thousand nodes

## The question

Does one search of about 1e8 states end with the exact count on 1,000 node processes, many to a machine, and does a night survive kills there? What does each further node gain?
One machine cannot tell: 990 nodes in 15 JVMs kept 12 cores busy before they had all started.

## The answer

The counts are exact, no live node was given up or called slow, and nothing had to be mended for it. [The figures](../docs/performance.md#a-thousand-nodes) cost 48 core-hours.
All 1,000 nodes owned shards, also for the timed net: the cap of 512 was only on what a search asks for by itself, and is gone.

- **The untimed net** gains up to 16 nodes. On 1,000 new ones it stood still for 11 of its 37 s to move from one owner to all, which opens some 60 links from each, on cold code.
- **The timed net** is deep. On 1,000 nodes its frontier was mostly under 30,000, and the last 2% of its states took 23 of the 73 s. It sent 7 GB, against 0.15 on four nodes.
  Its first run met a time limit of 120 s, 0.01% short of the end.
- Kanban on one node of 600 MiB went to disk, and was stopped after 90 s. The four runs on one and four nodes ran side by side.
- **The night** had 298 answers after 49 s. Two tasks each lost two nodes 7 s apart, and with them, it seems, both copies of a checkpoint file. They waited the least patience of 30 s, and then did all again in 17 s.
- Each lost node stopped the leader for 0.3 s, most likely to send every node the names of all. That list is now packed once. The gain was not measured.

## The leader's thread

`bench leader` gives a real leader 1,000 nodes with real links and sessions, whose tasks sleep. The simulation would not have shown the last row.

| Step | Busy, % of a whole run | With about 9,500 waiting |
|---|---|---|
| Before. Each batch of events set off an allocation, so the thread filled whatever time it had. | 69 | 87, with 5,500 |
| The next dispatch waits 1 ms for each 100 runs and nodes | 40 | 46, with 5,800 |
| For each 60; the order's keys are computed once; no look into a map for each run | 31 | 32 |
| `Vacancies`: one look at the nodes for all starts of a dispatch | 27 | 28 |
| A node counts as three runs, and events gather for 1 ms for each 128 nodes | 19 | 21 |

Those are single runs on a busy machine. On a quiet one, three runs each gave 75 to 79% before, and 27 to 38% with all but the gathering. The same work took 55 to 56 s and then 57 to 58 s:
at that backlog a core waits 0.1 s for its next task. A cluster of under 15 nodes with few tasks does not wait at all. The first seconds of 3,000 submissions still take 40% or more.

I took waking up for nearly free, since a profile of Java frames does not show it. An allocator that keeps its order between calls was not built: its weights age and depend on each other.
Allocation is still half of the thread, and the review of all runs ten times a second a fifth.

## What a night loses

From the leader's log of `night.py --properties`, seed 21, on 64 one-core machines: 163 s, for 6,200 CPU-s. Work over cores is 97 s there, and 16 s on 400.
The longest tasks took 131 s on one core, where their base took 38 s on 26. So on 400 nodes the longest task is the bound, and the order matters only on fewer.

| Loss | Size | Done |
|---|---|---|
| Tasks forecast at 136 s waited, while short ones kept more tasks running than there are cores and took each core that fell idle | 22 s | An idle core goes to the critical path first |
| A critical task was suspended for a short one, and took the next free core, three times over | 1 to 2 s each | It is spared while the critical tasks hold at most three quarters |
| A node was slow for 4 s, and a task on 34 nodes gave up its judging (another night) | 83 s | Work is given up only once the delay is a quarter of it |
| The warm-up's night had no properties | Not measured | It has |
| 48 drivers read six models each, and a stored revision took 3 to 10 s | A few seconds | Reading on all nodes changed simulated nights by under 3% either way, and starved a task in one. Reverted. |
| Tasks with no forecast are taken for short, until two share each core (a night of modes) | The longest ran at half speed for over a minute | Nothing |

None of the four changes has been timed on machines.

**The speed meter does not see slow machines.** One cold check took 2.5 to 5.9 s on the 32 machines, and their nodes measured 88 to 113%, unrelated to that. A chain of multiplications
feels neither a neighbour on the same core nor a full cache.

## Next, by worth

1. Learn each node's speed from the tasks that it has run, and give the fastest to the longest compositions. That is worth up to 2x on a night's last task.
2. Let a task grow after its count. The last 50 s of that night used 2 to 8 of 64 cores.
3. Start a search again at once beside the wait for a checkpoint's silent holders, when it is that short.
4. Keep narrow stretches of a deep graph on few owners, also under `--spread`.
