# One table for the threads of a node

## Problem

Each thread was an owner, with its own nodes and memos, and owners kept in step by rounds ([spreading sets](spreading-sets.md)). On five plants of 2e8 to 2e9 states,
16 threads were 1.5 to 4.2 times as fast as one. A C++ prototype whose threads share everything gained 11 to 12 times, but never collected its nodes.

Figures are from a 32-core AMD EPYC virtual machine that ran nothing else, with `--no-reuse --memory 16g` and checkpoints on. Its host was at times busy, which cost up to a third.
They are single runs unless a median is named, and the trials had no start cache. Every count was exact. *Work* is in words of new nodes, and hardly depends on the host.

## Result

| Seconds | Transfer | Pallets | Safety | Vehicles | Controller |
|---|---|---|---|---|---|
| One thread, ca673bfc | 45.1 | 112.7 | 55.9 | 69.6 | 92.6 |
| One thread, now (all ten side by side) | 44.4 | 114.7 | 54.9 | 68.6 | 91.6 |
| A team of 16, three runs on a busy host | 8.4, 9.5, 9.3 | 14.5, 15.4, 15.9 | 8.2, 9.9, 9.9 | 12.1, 13.5, 12.7 | 27.3, 26.0, 25.7 |
| Gain of the median | 4.8 | 7.3 | 5.6 | 5.5 | 3.6 |
| Its processor seconds, against one thread's | 2.1 | 1.5 | 1.6 | 1.9 | 3.2 |
| The best trial on a quiet host, with other settings | 7.9 | 13.5 | 8.9 | 10.6 | 20.0 |

The geometric mean is 5.2. The aim was 8 with none under 5, so it is missed. Separate owners on 16 threads took 17, 30 and 23 s for the first three, on another day.

## The design

- **Shared:** old nodes, their index, layouts and the tables of markings. **Private:** young nodes, caches, memos, shapes and decision trees. So the kernels are untouched, and only
  interning and the tables take a compare-and-set. Private memos need each group's markings to stay with one thread, hence the lanes. Shared memos were not built.
- **Bursts.** All that is not the inner loop sees one owner at rest, so checkpoints, handovers and backward searches needed no new protocol.
- **Collecting.** Threads fill their own pages, so a node no longer lies above its children. Marking repeats its pass until nothing is new, and moving and relinking are two passes.
- **Growing.** The index of nodes may fill within one operation, so all threads move it together, at once. Tables of markings grow between bursts, and an offer that finds one full waits.

## The pauses

The launcher chose the serial collector for `--no-reuse`. That grows the heap only by a full collection, which moves every table. The parallel one grows its old part without.

| With a team: seconds (of them paused) | Pallets | Safety |
|---|---|---|
| Serial | 23.7 (10.8) | 16.2 (4.8) |
| Serial, a heap of 10 GB from the start | 20.2 (4.3) | 13.0 (1.4) |
| **Parallel** | 14.7 (2.4) | 11.7 (1.1) |
| Parallel, 10 GB from the start | 13.5 (1.0) | 11.3 (0.4) |
| Parallel, tenuring at once | 14.0 (1.6) | |
| G1 | 13.7 (0.7) | 11.7 (0.4) |

G1 never copies a large array, but rounds each up to whole regions, which the memory budget does not know. So it was not taken. The parallel collector still copies each new table once,
and that paused one run for 9 s. Tables off the heap would end this.

Safety then spent 4 s after its count on the path to a violation. A team of 12 or more now lends a core to the paths during the search: 8.9 s for 11.7, with a slightly later start of rounds too. In one run of three, 1.8 s were still left.

## The order

One thread does work of 850, 1,102, 670, 988 and 2,358 million on the five. A team adds 9 to 15% on pallets, safety and vehicles, and up to 120% on the other two.
The rows come from three machines, and the first from runs with G1 or a large heap.

| Seconds (work in millions) | Transfer | Controller |
|---|---|---|
| A round begins when nothing is ready | 10.3 (1,847) | 21.8 (4,540) |
| When half the threads rest too | 10.5 (1,760) | 23.7 (4,355) |
| When three quarters do | 11.0 (1,652) | 28.7 (4,005) |
| That, and steps within a group wait for the next round | 10.6 (1,509) | 27.6 (4,396) |
| Three quarters, with memos of 16 MB and half as many collections | 11.4 (1,635) | 29.1 (4,009) |
| Three quarters, taking an eighth of a lane and 2,000 words for a half and 5,000 | 9.2 (1,299) | 27.2 (3,765) |
| Strict rounds | 9.7 (1,067) | 47.5 (2,749) |
| Strict rounds, and no thread helps another | 12.5 (960) | 51.6 (2,349) |
| **The first row, taking an eighth and 2,000** (a busy host; see the result) | 13.1 (1,424) | 30.6 (4,090) |
| That, admitting once a round is a tenth of its peak (a busy host) | 9.7 (1,488) | 25.4 (4,785) |
| Once it is two fifths (a busy host) | 10.2 (1,502) | 27.6 (5,516) |
| Once it has at most 64 markings | 8.3 (1,430) | 20.0 (4,849) |

So private memos cost under a fifth, and the rest is sets that are expanded while others are still on their way to them. The controller has 125,000 strict rounds of about 100 markings, and 16 threads
either wait for two thirds of the time or do the work twice. Admitting at a quarter of the peak added a third to the pallets' work. The last row looks best, but was not run on the other three, so it is not in.

## Wrong guesses

- I feared the private memos most. They cost little, and the order much.
- I expected early admission to lower the controller's work, since a wider frontier has a smaller part in flight. It raised it.

## Where the time goes, and what is next

Of the pallets' 14 s, 2 pass before the search that counts has begun, 1.1 in the checkpoint, 1 in growing tables and 10 in bursts. Those take half as long again for each visit as one thread does.
The controller collects nodes for 2.4 s in 110 collections, and transfer for 1.1 s in 30.

1. Teams for the backward searches and for parts. Until then a task that has claims, keeps its graph or may have a time lock gets no team. The lists of markings, a path that is sought backwards and the loading of a checkpoint also have one thread.
2. Several owners with a team each. That needs an outbox for each thread.
3. Admit new markings once a round is tiny, after trying it on other families. Scouts' seeds would widen the controller's rounds too.
4. Tables of markings off the heap.
5. `SpeedUp` still prices a team's cores as those of separate owners.

[A team's pauses and extra work](a-teams-pauses.md) has what came next.
