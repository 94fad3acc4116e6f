# One thread's speed on sets of clock values

The set engine was slower than the release on plants with few states a marking, and a night's time goes into a transfer line
and a pallet loop. Profiles showed waits for memory in hash tables, so the first guess was that overlapping those waits would
halve the time. It gave far less. All the changes together save 10 to 30% on the slow plants, and nothing on four others.

**Every figure is from a busy machine** (load 20 to 90 on 32 cores, which share one last-level cache). Two simultaneous runs
differed by up to 20% for no reason, so the versions were loaded into one JVM and took turns on one thread, 60 ms at a time.
Equal code then differed by 2%, and a gain under 3% means nothing. Each figure is one run, in CPU seconds.

## The result

Search and count together, with equal states and edges. *Transfer line* and *pallet loop* are from a generated night.

| Plant | Before | After |
|---|---|---|
| Transfer line, 1.3e9 states | 108.4 | 76.1 |
| Pallet loop, 5.7e7 states | 25.6 | 21.0 |
| `agv_8` | 54.2 | 43.1 |
| `pallets_8` | 29.5 | 23.0 |
| `rotary_8` | 49.0 | 41.2 |
| `safety_8` | 46.5 | 42.1 |
| `press_8` | 9.2 | 7.5 |
| `transfer_8` | 3.0 | 2.6 |
| `plc_8` | 4.0 | 3.9 |
| `plating_7` | 8.6 | 8.4 |
| `bottling_8` | 3.9 | 4.0 |
| `festo/faults` | 17.5 | 18.0 |

## Where the work is

Millions of calls, before the changes. The transfer line was stopped at 1e9 states.

| Plant | Markings | Visits | Compiled | Offers | Nodes made | Nodes copied | Nodes projected |
|---|---|---|---|---|---|---|---|
| Transfer line | 0.04 | 1.0 | 0.04 | 2.1 | 71 | 49 | 136 |
| `safety_8` | 0.17 | 2.7 | 0.2 | 8.3 | 81 | 29 | 86 |
| Pallet loop | 2.9 | 3.4 | 2.9 | 7.3 | 4.4 | 1.4 | 15 |
| `rotary_8` | 1.6 | 4.7 | 4.1 | 30 | 0.4 | 0.06 | 5 |
| `agv_8` | 11.4 | 24 | 11.7 | 54 | 3.1 | 1.2 | 6 |

The first two spend their time on nodes, and the others on markings. In both kinds the profile is now flat: no method has more
than 15%. `agv_8` has 6 states a marking, and offers nearly as many sets as it has states. Tuning will not bring it to the
speed of packed states; only choosing that engine for it can.

## What was kept

Each was measured alone, mostly on the first tenth to half of a search.

| Change | Gain |
|---|---|
| Caches of 2^12 entries, not 2^14 | Transfer line 17 to 23%, `press_8` 18%, `safety_8` 13%. `festo/faults` loses 12%, since it makes a third more nodes; `rotary_8` loses 7%. |
| Caches that grow with the nodes made by one operation | Seven independent timers: 3.7 s, against 5.0 s at 2^12 and 4.3 s at 2^14 |
| An action's key lists only the clocks that change, and is hashed two words at a time | `rotary_8` 12%, pallet loop 6%, `agv_8` 4% |
| Up to 32 cheap visits at once, with their markings and targets fetched together | `agv_8` 11%, pallet loop 4% |
| The collector looks nodes up in waves | 2 to 4% with 256 nodes waiting, and 1 to 6% more with 2,048. It has 1,024. |
| A major collection compacts in place | 2 to 3%. Memory at 5e8 states of the transfer line was 223 MB, not 313; at the end it was equal. |
| A guard is named by the one that it narrows | `rotary_8` 6% |
| A conversion is found by layouts' ids | Pallet loop 3% |

Most hits in a cache come within one operation: on the transfer line, 2^11 entries make only 4% more nodes than 2^14.

Visits that are made at once do not see each other's successors. Under concurrent firing that cost `rotary_8` 28% more work,
so there they are made singly.

## What was dropped

| Tried | Result |
|---|---|
| Fusing a move's projection with the conversion into its target's layout | Within 4% either way. It applied to 97% of `safety_8`'s offers, yet as many nodes were made. It also needs a test for emptiness before the target is known. |
| Fetching a node's children before a union recurses | Nothing |
| Fetching the top nodes of the sets of several visits | Under 3% |
| Guessing a step's action from the last marking with the same timing | Pallet loop 5%, 6% and 1% in three runs; `rotary_8` nothing |
| No cache for inserting a level | Under 2% |
| A table of recent nodes four times as large as the caches | 1 to 13% fewer nodes, and no faster |
| A nursery of 2^16 or 2^17 words, not 2^19 | Equal, or up to 4% slower |
| A nursery that grows with the old nodes | Transfer line 4%, for nearly half as much memory again |
| Collecting whenever 2^14 markings have young sets | Up to 2% slower than at 200,000 |
| A major collection when the old nodes have doubled, not tripled | 2 to 3% slower, and 7 to 12% less memory |
| JVM flags: no loop unrolling or vectors, or the default inlining | Nothing, or up to 5% slower |

## Not tried

[Large sets](large-sets.md) has what came next.

- Nodes without their size word.
- One pass over a set's moments that finds all the guards it meets. Six moves in ten of the transfer line have no successor.
- Keeping the moves of a marking under concurrent firing for the count, which is a quarter of `rotary_8`'s time.
