# Exploring a set of clock values at a time

## Problem

At db93b1b a realistic night took 574 s on 400 nodes. Its largest lines have over 1e9 states but under 1e6 markings, and
were explored one state at a time, at 0.2 to 2.5 million states a processor second. Nearly all of that work repeats one
marking's steps for clock values that differ by a tick.

## Decision

Each marking holds its clock values as one interval diagram, with a level for each running clock (`clocks`). A marking's
steps are compiled once into actions on such sets (`symbolic`). Markings with new values wait in a queue. Edges are
counted afterwards, once for each marking, from its final set. Tasks without clocks keep packed states
([packed shards](packed-shards.md)).

Interval diagrams are the only form of set that was built in Java. Zones were not tried again.

## Options tried

All figures are single runs on one thread of a shared machine, first in a prototype and then in the engine.

What a marking expands when its turn comes, on `transfer_8`:

| Set expanded | Seconds |
|---|---|
| **The values that it has not seen** | 4.6 |
| All that has arrived since its last turn | 7.0 |
| All that it has seen | 18.2 |

I had expected the last two to win through simpler diagrams. They repeat far more than they save.

The order of markings, in millions of operations on nodes:

| Order | `plc_8` | `press_8` |
|---|---|---|
| **First in, first out** | 67 | 75 |
| Nine orders by priority | 89 to 182 | 98 to 214 |

A queue lets arrivals from many predecessors pile up and merge, which every priority disturbed. Sweeps in the order of
the markings' numbers gained nothing, and neither did passing straight through markings in which no time can pass.

| Other change | Effect | Kept |
|---|---|---|
| Letting time pass by closing a set under one tick | Calls on levels fell from 4.4e7 to 1.3e7 on `transfer_8`, and from 1.6e8 to 1.4e7 on `festo/faults`; a line of 1.3e9 states took 69 s for 73 | yes |
| Short timers at the top of the diagram | 9.7e7 to 6.7e7 operations on `plc_8`; little elsewhere | yes |

[One thread's speed](one-threads-speed.md) has the tuning that followed.

## Where it loses

The cost is by marking, so the gain is about the number of states that a marking has. `agv_8` has 6, and takes twice as
long as at db93b1b, whose tables by module expand a single state very cheaply. Keeping that kernel for such tasks needs a
prediction of states a marking, and a second judge of standstills. [Packed shards](packed-shards.md) has what is known about the prediction.
