# The tables of composition, and the slowest on top

**Problem.** A night lasts as long as its worst revision on one core, and that is mostly composed. Composition visited 20 million edges a second, or one in 50 ns.

Work is in millions (M) of edges visited, and does not depend on load. Seconds are the composing thread's, from single runs at a load of 30 to 170 on 32 cores, unless they say otherwise.

## How heavy a revision of `modes.py` gets

Full size, 48aed045, with properties, `--memory 2500m`, whole command. None was declined.

| Revision | CPU-s | Resident |
|---|---|---|
| The base | 38 | 0.6 GB |
| Eight times the electrode's life, or the magazine; an audit counter | 52 to 55 | 0.8 GB |
| The busiest engineer's last copy, after 14 to 21 edits: seeds 1, 3, 2 | 63, 81, **229** | 1.2, 0.9, **3.2 GB** |
| Every window one unit wider | 152 | 1.7 GB |

I expected the edits that multiply states to be the tail. They add one wide level, and cost little. Wider windows and watchdog margins, piled up, are the tail.
With the changes below, and those to judging of the same day, the base takes 26 s, and the worst revision 101 s in 1.8 GB. The base and the large magazine hold more than before: 0.8 and 1.3 GB.

## The profile and the roofline

Look-ups in millions, for the whole check:

| Model | Results asked for | Used within the last 2,048 | Older | Missing | Nodes found | Nodes new |
|---|---|---|---|---|---|---|
| `modes.py` base | 239 | 180 | 14 | 44 | 12 | 13 |
| `pallets_8` | 180 | 119 | 27 | 34 | 6 | 7 |
| `plc_8` | 143 | 78 | 22 | 43 | 20 | 13 |

All but the third column went to memory: 83M trips for the base, which the profile showed as nearly half of its 27 s. Only the older results and the nodes found need a trip, which is 26M, or about 4 s at an assumed 150 ns.
With an assumed 10 ns for each look-up and 5 for each edge, the roofline of this work is about 9 s. So tables can give three times at most, and more must come from less work.

## Tables

- **Stamps.** An entry of a large table sets two bits in the header of its newest node. A look-up that lacks them is not made, and the header is needed next anyway.
- **Small tables in front**, of 8,192 entries. 32,768 gained nothing.
- **Batches** of 64 writes, so that their misses overlap.
- **Edges as longs**, with a node in one page, and walks that notice when the result is an operand.
- **`ClosedImage`** works out once what an arc needs of the scopes. That took eight dependent loads for each edge. Values that cannot move are no longer queued, which saves 2 to 8% of the work.
- **Pages are kept** through a collection unless memory is short. Freed ones had piled up in the old heap.

They were built together, and I did not time each alone.

| Model | Before | After |
|---|---|---|
| `modes.py` base, with properties | 25.7, 26.3 | 16.0 |
| `pallets_8`; `plc_8` | 13.5, 13.1; 21.7, 21.6 | 8.9; 14.7 |
| `bottling_7`; `fifo_8` | 4.2, 3.8; 5.5, 5.0 | 2.6; 3.9 |
| `agv_8`; `supervisor_7` | 16.0, 17.2; 3.6, 3.8 | 13.4; 3.1 |

## Orders

[The earlier entry](composing-the-giants.md#orders) found no rule. This time I let a hill climb change and merge the levels of eight lines with shortened times, for 150 s each.
For vehicles it moved both machines to the top and all zones to the bottom, at a sixth of the cost. That is a rule: **sort by the longest wait**. The top level's values are swept in turn, so
its slow clock gathers all paths that reach one phase, and they go on together. Two-valued zones on top always rest, and start a nested closure for every small addition.

| Model | Usual order | Slowest first | Its lead in moments at 6M; at 24M |
|---|---|---|---|
| Vehicles, the largest line of a full `night.py` | 1,524 | 363 | 2.7; 1.7 |
| The same in two modes; in eight | 536; 383 | 191; 156 | 1.1; 3.0, and 2.2; 2.7 |
| One `live` of the line in eight modes | 2,079 | 810 | |
| `agv_8` | 379 | 61 | 2.7; 3.1 |
| `bottling_7`; `bottling_8`, which the rule was not drawn from | 153; 772 | 81; 325 | 2.0; 1.7, and 1.6; 1.5 |
| `plc_7`; `plc_8`, likewise | 34; 393 | 22; 325 | 2.2; 2.1 for the second |
| The generator's own vehicles of 1e8 states, tried afterwards; whole check | 154 | 76 | 1.3 at 6M |
| A controller with four short cylinders | 58 | **80** | |
| Transfer, safety, queues, pallets, supervisor, `modes.py` | | Not finished | 0.2 to 0.9 at 6M |

So it gets a trial of 6M when the usual order has had 24M, and a second of 24M if it leads. That costs a line that keeps its order 12M, and one that changes it 60M.
Early leads can mislead: the largest line of queues takes 1,020M upside down against 1,722M, but trails by 2.5 times at 96M.

## Whole commands on a quiet machine

48aed045 and 84597131 took turns, three times each, with `--method compose --threads 1` and up to 26 checks side by side. Figures are the range of processor seconds, with start-up, compiler, trials and traces.
The second commit has the day's other changes too.

| Model | Before | After |
|---|---|---|
| `agv_8`; the giant of vehicles | 32.6 to 34.4; 39.7 to 41.5 | 12.5 to 13.0; 22.0 to 23.1 |
| `plc_8`; `pallets_8` | 35.3 to 36.8; 29.0 to 30.6 | 25.5 to 27.6; 24.5 to 26.9 |
| `fifo_8`; `transfer_8` | 13.6 to 15.4; 9.4 to 10.7 | 11.7 to 12.5; 7.9 to 8.6 |
| `supervisor_7`; the full `modes.py` without properties | 16.4 to 18.3; 21.5 to 23.6 | 15.1 to 15.9; 20.1 to 21.1 |
| `bottling_8` | 23.6 to 25.8 | **24.0 to 25.1** |
| The giant transfer line | Stopped at 40 s | Stopped at 40 s |
| 59 contest nets: answered within 8 s | 47, 47, 48 | 48, 49, 48 |

So a command gains far less than the composing thread does. A few small nets take about half a second more. `bottling_8` gained nothing, because a knockout started it again at 288M, when 325M would have finished
the search. After a change to the slowest on top, the knockout now comes four times later. That was not timed on the quiet machine.

## What did not pay, or was not built

| Idea | Figures |
|---|---|
| Merging a station with its watchdog and buffer | Largest transfer line: 11 s for 14.8 s. Largest safety circuit: 848M for 133M. Zones of vehicles: no change. |
| Merging a controller's 23 levels into five, in another order | A seventh of the cost with short times. Four such layouts of the largest one were unfinished after 45 s, like the usual one. |
| Cutting `modes.py` at its changeovers | The products take 43, 20, 18, 30 and 68M, so at most 2.6 times on one revision's path. Three nights have 1.8 to 2.0 times fewer distinct products than five for each distinct line. |
| Keeping an unchanged mode's results | The same bound of 2 times, on the count alone, which is a third of a check. It does nothing for the tail, whose edits reach all products. |
| Taking the order from the base | It would save the 12 to 60M of trials, and an eighth of long counts. |

## The present profile, and next steps

Of the composing thread on the `modes.py` base, a fifth is in reading the large cache and a tenth in finding nodes. The rest is flat. In a fresh JVM the compiler adds half as much again.

1. Lines of many modes with properties: judging takes several times the count, in the same kernels.
2. Counting edges takes a third to two thirds of the search on vehicles and supervisors, since each delay is a pass of its own.
3. A search for the layout on a copy with shortened times, once for a base, with merged levels, and stored for its revisions. The hill climb suggests 3 to 7 times for controllers, queues and supervisors, but only part of that held at full size.
4. The sets between turns of modes are 20 times the final ones. Switches could be saturated low in the diagram, as ticks are.
