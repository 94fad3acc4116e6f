# Composing the largest lines

## The problem

Pallet loops and bottling lines decide many nights, and composition lost on both. Could another layout or order answer them five
times faster than exploration? **No: pallet loops gain two to three times, and bottling lines nothing.**

*Work* is in millions of diagram edges visited, and does not depend on load. Seconds are processor time of single runs, at a load of
20 to 50 on 32 cores. They varied by up to a factor of two.

| Line | Exploration, one thread | Composition |
|---|---|---|
| Pallet loop, 2.0e9 states | 150 to 175 s, 3.9 GB | 45 s in its best order; 65 s with the search for an order, within 1.4 GB |
| Bottling line in two modes, 5.1e9 states | 52 s | 90 s in the best order found, which trials do not pick for sure |
| Transfer line, 1.3e9 states | 44 s in [an earlier run](large-sets.md) | 47 s within 1.4 GB. It ran out of memory before. |

## What is ticked again

[Nested saturation](composing-time.md) ticked a value's whole set whenever it had grown. Work to find all moments:

| Model | Whole sets | New parts (fea879e) | **The smaller diagram** |
|---|---|---|---|
| `pallets_7` | 113 | 30 | 30 |
| `bottling_7` | 340 | 162 | 164 |
| `agv_7`; `fifo_7`; `supervisor_7` | 127; 85; 172 | 64; 42; 87 | 68; 42; 88 |
| `plc_7`; `safety_8` | 31; 12.5 | 32; 15 | 36; 16 |
| `festo/faults` | 113 | 106 | 153, of which 47 is measuring, in the same time |
| Seven stations whose phases mix freely | 3.4 | **30** | 4.3 |

I took new parts for a pure gain until a test of the last row failed. Two details each save a fifth on pallets: following a new part to the end of
its value's wait, and getting union and new part from one walk.

| Other ways to choose | Result |
|---|---|
| For each node, by the share of its edges that grew | No threshold suits both ends: 4.7 on the last row came with 347 on `bottling_7` |
| By the last measurement alone, with a bias to whole sets (e63c710) | 1,097 for 496 on the large pallet loop. Small sets decided for large ones. |

## Layouts that lose

Each gate's tag was made a level apart from its timer. After 35 s these had found, of 3.3e9 moments that the plain layout finds in 30 s:

| Tags | Above each timer | Below each timer | All lowest | All highest |
|---|---|---|---|---|
| Moments | 5.0e8 | 4.7e8 | 4.8e8 | 5.5e8 |

## Orders

A ring has the same total span wherever it is cut open, but `pallets_8` takes 98 to over 200 by the cut, and the large loop 437 to 1,100.
A bottling line takes a third of the work with its label roll on top. I found no rule that gives these orders. But the moments found after a
work of 1 to 3 rank them well, so `Knockout` tries each component on top.

That lead shrinks. Moments found by the winner, over those of the usual order:

| Model | At a work of 2.6 | At 45 |
|---|---|---|
| Large pallet loop | 5.8 | 2.5 |
| `bottling_8`; `agv_8` | 2.9; 2.7 | 1.9; 1.8 |
| Generated afterwards: pallets; vehicles | 5.2; 2.4 | 2.7; 1.5 |
| Generated afterwards: two bottling lines; plating | 1.8, 3.2; 1.5 | 1.4, 1.1; 0.7 |

The last row ended slower in the winner's order, so the margin was raised from 1.25 to 2. One of the three still misleads it.
A line that is the wrong way up is missed altogether, and keeps its own trial. A knockout at a work of 24 doubled the time of
`transfer_8` and `plc_7`,
and one at 72 added up to a quarter to `line/s6-c40` and `festo/faults`. So it comes at 288, or first where the planner knows the task to be long.

A bottling line's counters have no common factor. Its 241 labels and 1,200 bottles make 289,200 steps one after another, and each needs
a union as large as its new part. No order changes that.

## Memory

One array that doubled, and was copied at each collection, took three times the room of its nodes. Nodes now lie in pages and are collected in
place. That costs 5 to 8% of the time on small sets.

Misses in the two hash tables are 60% of the time on the pallet loop. Touching children's slots ahead gained nothing, and caches of 2^16 and
2^18 entries lost. Not tried: a small table for nodes with a young child, which are 60% of all look-ups.

## The planner

The pallet loop finds moments about five times as fast as a search finds states, which was just the lead that composition needed. That lead now
shrinks to 2.5 after the trial, and a near miss gets a second trial that begins with a knockout. On one core and an empty store the search
has had 15 to 20 s by then. A whole default check of the loop took 104 s of wall time on one thread and 116 s on two, against 124 and 169 s
in two runs that exploration answered. So most of the gain needs a known line. It was not measured on a cluster.
