# Packed markings and shared sets

## Problem

At 6543d02 the timed engine [cost by the marking](clock-sets.md). A marking took 196 bytes that were never freed, and its moves
were compiled for it alone. The largest pallet loop has 9.6e7 markings but only 6.6e5 different sets. It took 393 s and 7.1 GB,
and a night with 50 such lines did not finish. A throwaway program in C++ showed the way, at 91 to 106 s and 2.3 GB.

## Decision

| Part | Choice | Why |
|---|---|---|
| A marking | A local state for each component, listed beforehand. Places with too many become counters. | The prototype numbered local states as it met them. Nodes would then pack differently. |
| Its store | Its words and one int, in a table on the heap for each of 512 groups of shards | A group can be weighed, and freed when it leaves. |
| Its sets | The pending set lies in the table, while the visited one waits in the queue. | Only the frontier has two sets, and offers need just the pending one. |
| Its steps | Decision trees, learnt from the step rules | Nothing is kept for a marking, and the rules exist once. |
| Images | One record for each set and shape, with all its images and their edges | A marking waits for memory twice, however many moves it has. |
| Counts | As states are expanded. A group that has counted fewer than it holds is counted at the end. | See below. |

## The roofline

On this machine a read that misses every cache takes 170 to 330 ns, or 12 ns a line if many overlap. A fresh page costs 3 ms a megabyte.
A marking of the pallet loop has 1.04 visits, 2.45 offers and 5.8 moves. It must read about 12 lines: 6 of its table, 3 of
the memo of images, and one each for its shape, its set's size and a union. That is 0.15 µs, or 14 s in all, and 7 s more for pages.

It takes 130 s, and the rest is not waiting that could be overlapped:

| Part | Share |
|---|---|
| Computing what the memos lack: 9.5e6 images, 3.6e6 counts and 3e6 unions, at 1 to 2 µs each | 30% |
| Tables of markings, their growth, queues and routing | 34% |
| Trees and shapes | 9% |
| Reading the memo of images | 7% |
| Invariants and counting | 5% |
| The compiler, Java's collector and ours | 9% |

A core here does about two instructions a cycle, and Java checks every index. So a move costs 5 to 10 ns in each loop that it passes.

## What each change gained

The machine was shared, and equal runs differed by up to 30%. So the gains are mostly shares of a profile of the largest pallet loop, or counts.
Its processor time on one thread went from 232 s to 221, 190, 153, 139 and 135 s, in single runs with the lines of this table between them. Tuning of the
diagrams that was done meanwhile has a part in the last three.

| Change | Gain by itself |
|---|---|
| A record for each set and shape instead of a bucket for each move, targets only for moves that have an image, all trees walked together | Finding moves fell from 25% to 17%, and reading the memo from 11% to 7%. Of 5.8 moves, 3.4 have no image. |
| The starts of concurrent steps remembered in that record | `rotary_8` from about 24 to 17 s, together with the line above |
| Taking a quarter of the ready markings at once, for a 64th | 53 markings a batch on `pallets_8`, for 6, and 1% more visits |
| Addresses worked out before the loop that fetches them | Fetching from 10% to 6.6%. At 35 instructions a turn, only six turns fit into the processor's window. |
| Tables at most 75% full unless memory is short, for 85% | Probing from 13% to 9.5% |
| Invariants and guards for 64 markings at once | From 3.2% to 1.6% |
| Counters as narrow as their component's numbers | Four words for eight on `rotary_8`, and 187 MB for 252. `tcount_200_200_200` no longer starts again: 8.5 s for 16.6. |
| Counting as states are expanded | The pass at the end took 22%, and counting now takes 9%. Nothing on `agv_8`, `rotary_8` and `pallets_8`. |
| A new marking takes the first slot of its search, and further lines are fetched only where needed | About 2% on `agv_8`, where probing fell from 10% to 4% but fetching rose |
| A generation's new markings sorted by group | 3% on the largest loop, 8 to 9% on `pallets_8` and `rotary_8`, and nothing on `agv_8` |
| A batch computes each image once | 1.9e6 images for 4.2e6 on `pallets_8`. Sorting had made the repeats. |

### Counting

Counting at the end was the first choice, since a set may arrive twice, and shards move. To count earlier without a protocol, a group
only compares the states that it has counted with those that it holds. Whatever was skipped makes them differ: a move of part of the group, a set that may
hold a standstill, or states that were expanded singly. An owner counts the first 262,144 markings that are handed to it, so that early
moves spoil nothing. It gives up where large sets are expanded again and again, and when it spills.

This gains less in a spread search, whose pass at the end keeps every owner busy. That was not measured.

### Memory

The memos at first shrank only during a collection, and collections waited for the nodes to grow. The largest loop then ran out of 2,400 MB.
Now the memos halve once they take twice the free memory, and tables fill to 88% before they grow. It holds 2,200 MB at most.

## What failed

| Idea | Result |
|---|---|
| Layouts that are not canonical make equal sets miss the memo | Wrong guess. On `pallets_8` we compute 3.3e6 answers, as many as the prototype without layouts. |
| The rule for passing the memo by misfires while it is cold | Never on pallet loops, vehicles or rotary tables |
| Moves without an image are most of the cost of counting | Wrong guess. Knowing them left that cost as it was. |
| Memos of 16 MB for 2, and collections four times as seldom | At most 10% fewer images, twice the memory, and no time |
| Taking all the ready markings at once | 12% more visits on `plc_8`, and no time on `bottling_8`, whose batches hold 1.5 markings |
| The compiler's usual limits on inlining | 20 to 60% more processor time, on one core |
| No unrolling, or no replacing of running loops | Within the noise |

Not tried: tables off the heap, which would spare the 5% of Java's collector and its pauses; and a marking's data as levels of its set.

## Against 6543d02

`check --no-reuse --threads 1`, the whole process on one core of that machine, in processor seconds. Single runs, with equal counts.

| Model | 6543d02 | Now |
|---|---|---|
| The largest pallet loop, now with `--memory 2400m` | 491 | 130 |
| `rotary_8` | 48 | 17 |
| `agv_8` | 43 | 23 |
| `pallets_8` | 27 | 23 |
| `bottling_8` | 10.1 | 9.6 |
| `fifo_8` | 6.7 | 5.9 |
| `supervisor_7` | 5.2 | 7.5 |
| Written after the tuning: a furnace line with timers in the thousands | 16.7 | 8.5 |
| A parcel sorter | 9.7 | 11.7 |
| A dairy with two recipes | 9.6 | 12.5 |
| A shuttle store with concurrent firing | 12.1 | 13.8 |

A second run on two cores each gave 55 and 16 s for `rotary_8`, 52 and 31 for `agv_8`, 28 and 19 for `pallets_8`, and 5.1 and 6.5 for `supervisor_7`.

So the design pays where markings are many and share their sets. The four new plants gain nothing in geometric mean: in three of them
most of the search goes into diagrams that no memo has. And on one core the compiler takes 3 to 7 s
of every check, spread over hundreds of methods, which is a third of `pallets_8`. Three counters of 200 tokens beside one timer, 8.1e6 markings
with one state each, take 12 s, where db93b1b took 3.6.
