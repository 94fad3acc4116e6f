# Sharing cores

## The problem

The realistic night took 574 s on 400 nodes, for about 31 s of their work. One task stayed on one node for 550 s. Cores never
passed from a running group to another task, a task that lost its node was pinned to its former size, and a composing task showed
no progress at all. A local check had a second scheduler with other rules. The tests passed, since their fake engine scaled
linearly and restored in no time.

## The design

[Sizing groups](sizing-groups.md) has since replaced the guess of the time left, and added a law of speed-up.

`schedule.Allocator` is one pure function from demands and cores to a number of cores for each. The leader and the local runner
only carry that out. It has three steps:

1. **Admission** gives first cores: to running tasks, to the critical path, then shortest first with owners taking turns.
2. **Widening** gives each further core to the task that would end last. That makes all end
   together on the smallest groups, which is the least total processor time.
3. **Hysteresis** drops the moves that do not pay, and shrinks a group only when its cores are wanted.

With a forecast f and a time used u, the time left is guessed as the largest of f - 0.6 min(f, u), 4 (u - f), and 30 ms times the
square of the cores that the search can use. The allocator has no model of speed-up: time is what is left over the cores, up to
those that the run can use. What a large group wastes comes back in the processor time that it reports.

## The simulation

`SimulatedNight` runs the real leader and workers. Its first engine used the allocator's own exponents and pooled its members' memory,
so it passed while a real night ran out of memory. It now charges:

- up to 0.4 s of preparation, 0.5 s for a process's first task, 0.2 s to read a model, 1 s for a node to join, and up to 1 s of tracing;
- 0.2 to 0.5 s for a move and 1 s to restore, and for both and for a checkpoint the states' time at 100 MB/s a node;
- memory for each node, with a fullest owner of up to 1.7 times the mean, and states held twice while they move;
- processors of 0.67 to 1.33, and rounds with extra work, a busiest member and messages: 21x on 64 cores, 42x on 200.

**The speed-up is the search's target, not a measurement.** Figures are simulated seconds, means of seeds 1 to 4, both allocators on this engine.
The bound is the longer of total work over all cores and the longest task on all the cores that it can use.

| Night | Cores | With exponents | Now | Bound | Ran out of memory | Three quarters of the revisions |
|---|---|---|---|---|---|---|
| Warm | 400 | 42.0 | 40.2 | 21 | | 6.2, now 5.9 |
| No forecasts | 400 | 45.3 | 44.5 | 21 | | 5.5, now 6.2 |
| 12 more tasks of 500 to 2,000 CPU-s | 400 | 156 | 153 | 46 | | 7.9, now 8.2 |
| Nine of 500, and one of 2,830 forecast at 4 | 400 | 133 | 102 | 54 | | 8.1, now 8.0 |
| The same | 100 | 278 | 255 | 107 | | 11.6, now 8.3 |
| 29 tasks of 15 to 45 GB | 400 | 431 | 327 | 53 | 27, now 2 | 10.3, now 10.9 |
| The same | 100 | 884 | **1,145** | 211 | 45, now 2 | 16.3, now 11.7 |
| Warm | 100; 25; one of 32 | 84; 191; 145 | 86; 195; 145 | 34; 136; 106 | | 8; 32; 17, now 7; 15; 10 |

| One change at a time | Night with the underrated giant, 400 nodes |
|---|---|
| Overrun counts twice, and no guess from the width | 123 |
| Width times 1 s; times 3 s | 119; 113 |
| Width times 1 s, and overrun counts six times | 106 |
| Overrun four times, and width squared times 10 ms; times 30 ms | 107; 101 |
| With 10 ms, growing by 1.15 in place of 1.25 | 108 |

Cores set aside for the critical path gained nothing on 25 or 100 nodes and delayed small revisions, so they went.

## Memory

- The leader weighs a group by what each node says that it holds. Weighing during a move counts states twice, so each growth
  called for the next: with that, and with every move priced at 0.4 s, the bulky night took 1,031 s, and 4,069 s on 100 nodes.
  Suspending the smallest groups gave 484 and 2,507. Weighing only at rest, and pricing a move by its bytes, gave the rest.
- Where memory is seven times too small, the old fourfold retry still wins: by accident it runs few tasks at a time on large, half-empty
  groups. Growing by 1.56 in place of 1.25 did not help (1,208). A forecast of memory would.

## What each part gains

These are of the allocator with exponents, on the first engine. One change at a time. The last column is the time within which three quarters of the revisions end on 25 nodes.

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

## On real nodes

On a busy machine, 6 nodes of one thread checked the base of the full night (seed 3) with the known totals. A node was killed while in a
group of 6. The leader saw its link break, and had started the next attempt on the other 5 within 0.1 s of the kill.

One allocation for 1,000 cores takes 0.4 ms of processor time with 240 tasks, 1.7 ms with 2,000 and 4.8 ms with 7,800.
