# Sharing cores

## The problem

The realistic night took 574 s on 400 nodes, for about 31 s of their work. One task stayed on one node for 550 s. Cores never
passed from a running group to another task, a task that lost its node was pinned to its former size, and a composing task showed
no progress at all. A local check had a second scheduler with other rules. The tests passed, since their fake engine scaled
linearly and restored in no time.

## The design

`schedule.Allocator` is one pure function from demands and cores to a number of cores for each. The leader and the local runner
only carry that out. It has three steps:

1. **Admission** gives first cores: to running tasks, to the critical path, then shortest first with owners taking turns.
2. **Widening** gives each further core to the task that would end last. With a speed-up of n^0.65 to n^0.85 that makes all end
   together on the smallest groups, which is the least total processor time.
3. **Hysteresis** drops the moves that do not pay, and shrinks a group only when its cores are wanted.

With a forecast f and a time used u, the time left is guessed as max(f, u) - 0.6 min(f, u). That one formula covers unknown tasks
(f = 0), good forecasts and overruns.

## The simulation

`SimulatedNight` runs the real leader and workers. Its engine charges up to 0.4 s of preparation, 0.5 s for a process's first task,
0.2 s to read a model, 1 s for a node to join, 0.2 to 0.5 s for a move and 1 s to restore. Processors run at 0.67 to 1.33, and the
slowest member paces a group. **These costs are assumed, not calibrated on a large cluster.** All figures are simulated seconds, means of
seeds 1 to 8. The bound is the longer of total work over all cores and the longest task on all the cores that it can use.

| Night | Cores | Time | Worst seed | Bound | Median revision | Moves |
|---|---|---|---|---|---|---|
| Warm | 1,000 nodes | 37.5 | 39.3 | 20.6 | 0.9 | 96 |
| Warm | 400 nodes | 43.5 | 52.8 | 20.6 | 1.0 | 296 |
| Warm, a busy node killed every 10 s | 400 nodes | 47.2 | 67.1 | 20.6 | 1.0 | 297 |
| Warm | 100 nodes | 85.6 | 93.3 | 33.5 | 0.7 | 210 |
| Warm | 25 nodes | 189 | 201 | 134 | 2.9 | 71 |
| Warm | one node of 32 | 135 | 141 | 105 | 0.5 | 102 |
| No forecasts | 400 nodes | 49.7 | 52.2 | 20.6 | 0.9 | 298 |
| No forecasts | 100; 25; one of 32 | 91; 205; 144 | | 34; 134; 105 | 1.0; 3.4; 1.4 | |
| With 12 tasks of 500 to 2,000 CPU-s | 400 nodes | 126 | 142 | 45 | 1.2 | 452 |
| The same, with kills | 400 nodes | 142 | 167 | 45 | 1.2 | 480 |
| The same, no kills | 100; 25; one of 32 | 340; 990; 665 | | 180; 721; 563 | 1.0; 5.3; 2.0 | |

The gap to the bound is mostly not the policy's. On 400 nodes the longest task takes 20.6 s on 32 average cores, 30 s at the pace of
the slowest of them, and arrives up to 5 s late. The heavy night's large tasks get about 30 cores each, which gives a speed-up of 18,
again at the slowest pace: about 100 s. Grouping processors of like speed, or giving slow members fewer shards, is the largest gain
left, up to 1.45x. It was not tried.

No task that could double its group waited beside enough idle cores for over 2.3 s, in 48 nights on 400 and 1,000 nodes.

## What each part gains

One change at a time. The last column is the time within which three quarters of the revisions end on 25 nodes.

| Change | Warm, 400 | Heavy, 400 | Warm, 25 | Warm, one of 32 | Median; 75% on 25 |
|---|---|---|---|---|---|
| None | 43.5 | 126 | 189 | 135 | 2.9; 32 |
| No hysteresis | 44.7 | 141 | 191 | 138 | 3.4; 33 |
| No critical path: shortest first only | 43.5 | 126 | 190 | 139 | 0.9; 14 |
| Longest first on all cores | 43.5 | 126 | 179 | 133 | 0.9; 83 |
| No guarantee for each owner | 43.5 | 124 | 189 | 135 | 2.9; 32 |
| No core shared by short tasks | 43.5 | 126 | 186 | 135 | 8.6; 43 |

So the order of the queue matters little to the night, since a task that starts late can widen. Longest first gains 5% on 25 nodes and
makes a quarter of the engineers wait 83 s. The critical path keeps its head start for the long task that cannot widen, which this night
lacks. The credit of 0.6 (against 0.3), the time between moves (3 against 6 moves' time) and the least speed-up (1.08 against 1.2) each changed
the night by under 3%.

## Wrong guesses

- **Hysteresis alone left cores idle.** Widening gave the last few cores to a giant for which the move did not pay, while small tasks
  beside them stayed on one core for up to 69 s. Lending the leftovers to any group that they double fixed that, and gained 0.5 to 2 s.
- **Keeping cores free during a burst of arrivals** saved a quarter of the moves and 1.5% of the night, but left tasks narrow beside idle cores
  for up to 3.6 s. It was removed.
- **Letting short tasks share a core sooner than shrink a fresh group** lost 2 s on 400 nodes. Some short tasks turn out long, and a
  coordinator cannot move.
- **A shared core first went to whoever was next in turn**, which halved the speed of the owner with the fewest tasks. It now goes beside
  the busiest owner's work.
- **16 jobs to a node** made the median revision wait 31 s on one node of 32 cores, behind jobs that only waited. The limit is now per core: 0.5 s.
- Setting half of the cores aside for the critical path let two endless tasks slow a night 2.5 times. A third is enough.

## On real nodes

On a busy machine, 6 nodes of one thread checked the base of the full night (seed 3) with the known totals. A node was killed while in a
group of 6. The leader saw its link break, and had started the next attempt on the other 5 within 0.1 s of the kill.

One allocation for 1,000 cores takes 0.4 ms of processor time with 240 tasks, 1.7 ms with 2,000 and 4.8 ms with 7,800.
