# Large sets of clock values

## Problem

Most nights are decided by plants with few markings and intricate sets: a transfer line has 5e4 markings and 1.3e9 states, and
took one thread 85 to 100 s. Its profile was flat, and [earlier tuning](one-threads-speed.md) had found 30%.

**How it was measured.** The machine's load was 20 to 40 on 32 cores. Versions were loaded into one JVM and took turns on one thread, and
the one with the fewest states went next. Equal code differed by up to 4%, or 6% in runs of 5 s. Figures are CPU time of that thread, and single runs.
Those for single changes mostly cover the first 5 to 25 s of a search, where the gain from overlapped waits is smallest.

## The roofline

| Read | Alone | Many at once |
|---|---|---|
| Within 512 KB | 6 ns | under 3 ns |
| Within 4 MB | 167 ns | 3 ns |
| Within 256 MB | 200 to 265 ns | 9 to 15 ns |

So the shared third cache was of no use: there is 1 MB of cache, and then memory. The transfer line interns 5e7 nodes and reads as many old
ones. At three misses a node that is 25 s singly, and 2 s if they overlap.

The rest is computing, and that is the limit now. The transfer line's new sets have 3.2e7 nodes of 4.3 entries, and those of `safety_8` have 2.0.
A node passes through some fifteen loops of a length that the processor cannot guess. An operation on a young node takes 50 to 150 ns, and
merging into an old one 270 to 400 ns. Only fewer nodes can give much more.

## What was kept

| Change | Gain by itself |
|---|---|
| Nodes are built in reserved room, without a branch for joining entries | 9 to 11% on four plants |
| 2^15 young words and caches of 2^10 entries, for 2^17 and 2^12 | 5 to 10% on the transfer line and `safety_8`, 20% on a supervisor, nothing on `festo/faults` |
| `Merger` adds and interns 64 nodes at a time, a level at a time | With the two above, 1.41x on the whole transfer line and 1.25x on the start of `safety_8`. Those two gave about 1.2x. |
| **A line's clocks run from its end to its start** (`MaterialFlow`) | 1.46x on the transfer line, 1.3x on `changeover_8`, about 5% on `transfer_8` and safety cells, nothing on `plc_8` |
| Timers count as much shorter only across a gap of 2x, not at each power of 4 | `transfer_8` makes 16% fewer words. The others are within the noise. |
| The count's inner loops have no checks, and its cache grows with its pool | The count of `festo/faults` takes 1.4 s for 2.3 |
| Sets that leave, arrive or are remembered are interned together | 2 to 5%. With eight owners, taking batches in is up to 10% faster. |
| A young node is interned without a merge | 0 to 4% |
| The conversions of a batch of unions are fetched together | 4% on safety cells |

I had taken the order of levels for a small matter, since random orders of `safety_7` differ by 20%. But the words made by the transfer line's first 1e8 states are:

| Order from the top | Millions |
|---|---|
| Feeder, stations 0 to 3 | 65 |
| Neighbours close together, as before | 57 |
| Stations 3 and 2, feeder, stations 0 and 1 | 49 |
| **Stations 3 to 0, feeder** | 40 |

I do not know why. A plant with no flow keeps the old order, and there luck decides: eight runs of a supervisor's four machines in seven orders made 73 to 100 million.

## What was dropped

| Tried | Result |
|---|---|
| Interning one set at a time, with its lowest nodes in a wave and a small table for the parents of new nodes (2cc092f) | 2 to 8%. Upper nodes still waited singly. `Merger` replaced it. |
| No look-ups at all, and equal nodes joined by collections (dab95f0) | Transfer line 0.98x, `safety_8` 1.09x, `festo/faults` 0.71x. Collections grew from 5% to over 20% of the time. |
| Merging whole levels, not 64 nodes of one | 1.26x where 64 gave 1.39x. The drafts left the cache. |
| Ruling guards out by each level's largest value (7bb4856) | Nothing. Empty images take 7% of the transfer line, and the extra pass about as much. |
| A set for each layout of a marking, so that none is ever converted | 10 to 60% slower, and 7 to 22% of the states were held twice |
| No cache, or no table of recent nodes, for the last two levels | 2 to 14% slower |
| A cache of its own for whole projections | Nothing |
| Caches 16 times as large as an operation's words | The supervisor loses 18% |
| Collecting when the old nodes have grown fivefold, not threefold | 0 to 6%, for up to 45% more memory |

I expected each step to gain about a third more than it did.

## Not built: flat sets

Sorted arrays of intervals, or bitmaps, have long loops and no look-ups. But they lose the sharing. In millions:

| Plant | New sets: nodes | Their intervals | Final sets: entries | Their intervals |
|---|---|---|---|---|
| Transfer line | 32 | 326 | 23 | 160 |
| `safety_8` | 20 | 36 | 5 | 49 |
| Supervisor | 9 | 448 | 3 | 522 |

Visited sets would have to stay diagrams, and so would all sets of the supervisor. That means two forms of every operation and a rule to choose between them. I estimated
a further 1.4x, and safety cells would gain most. Bitmaps for only the last two levels cover neither timers above 64 nor safety cells, whose nodes lie on all levels.

## The result

Whole searches with their counts, 57fd13d against 8a1ae58. Other work on the markings landed between the two, which matters least for the first plants.

| Plant | Before, s | After, s | Gain | MB before and after |
|---|---|---|---|---|
| Transfer line | over 100 | 44.4 | 2.25 | 345, 280 |
| `giants/safety` | over 100 | 67.5 | 1.48 | 271, 212 |
| `safety_8` | 58.2 | 37.9 | 1.54 | 158, 137 |
| `changeover_8` | 3.8 | 2.5 | 1.49 | 29, 27 |
| `transfer_8` | 3.0 | 2.1 | 1.45 | 30, 25 |
| Supervisor, 3.4e9 states | 50.1 | 37.7 | 1.33 | 204, 217 |
| `festo/faults` | 14.2 | 11.2 | 1.27 | 123, 130 |
| `plc_8` | 5.7 | 4.7 | 1.21 | 45, 49 |

The first two were stopped at 100 s, near the end of their counts. A line under a scan cycle gained 1.33x on its first 3.6e8 states. `pallets_8`, `agv_8` and `rotary_8` did not change with `Merger`.
The whole check of `safety_8` on one core takes 38.5 s, and 42.7 s at 6543d02.

Two plants were written after the tuning, and run with three lengths of timers. The last rows took 33 s and 21 s before.

| Gain | Two supplies, a press and two workers that spoil parts | Four baths and a crane, with no flow |
|---|---|---|
| Timers up to 35; 80 | 1.33 | 1.55 |
| 2.3 and 3 times as long | 1.28 | 1.38 |
| 6 times as long | 1.93 | 1.27 |

So the aim of 2x was met only on the large transfer line. The order of the search has more to give than the nodes have: that line's new sets have eight times as many nodes as its final ones.
