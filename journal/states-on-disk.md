# States on disk

Times are whole processes with `--no-reuse --threads 1`, on a shared machine with four runs at a time on four cores. Each is
one run unless it says otherwise. Every count was exact.

## Problem

A search that fills its memory goes back to its checkpoint, and time-slices its markings through files. At 6543d02 a slice was a set
of shards, chosen by a hash, and that was erratic: `agv_8` with 96 MiB took from 103 to 856 s. Once timed shards were fixed groups, it had
not ended after 240 s, and neither had `kanban8`. A chain of 1e7 states changed its slice at every step, and was given up.

The cost is the number of turns times the cost of a load. I expected to need both fewer turns and raw pages. Fewer turns were enough.

## Options

| Option | Verdict |
|---|---|
| Evict groups of shards as raw pages | Not built. Nearly every timed step changes the group, so a pass over the disk would gain about one step. A chain lies in one group. Sets are shared between groups, so a page would need its sets written out anyway. |
| Ranges of the marking in lexical order | Not built. It needs each encoding to rank its fields, and the packed one stores its slowest fields lowest. |
| **A tree of bits, chosen from a sample when a slice is crowded** | Chosen. It knows nothing of fields, serves both kinds of table, and can divide any two markings. |
| Raw pages for packed tables (7ef2f6f: `kanban8` in 63 s) | Not adopted. Loading was 18% of the profile once slices had their trees, and this would be a second format for each table. |
| No restart | Not built. Memory runs out in the middle of an operation, and a threshold low enough to prevent that would spill searches that fit. The restart costs at most the time to fill the memory, 4 to 5 s here. |

A bit's cost is (steps that change it + 1) / (markings with it × markings without it)². Among near ties the highest wins, since a
sample of 2,048 cannot tell a counter's bit 12 from its bit 20. Only this formula was tried.

## What each change gave

| With 96 MiB, seconds | `agv_8` | `kanban8` |
|---|---|---|
| Slices of hashed shards | over 240 | over 240 |
| A tree of bits, halving a crowded slice | 94 of processor time | 145 of processor time |
| A slice's log is kept, and loaded without being routed or logged again | | 124 and 130 |
| Splitting in four | 90 | 97 |
| Packed slices are not loaded for counting; the timed engine counts early, also in each turn | 133 to 159 | 89 to 104 |
| Slices count nothing early (three runs) | 83, 84, 92 | 82, 82, 85 |
| In memory, beside those | 24 | 27 |

A whole search loads about 3 times its final tables on `kanban8`, and 10 times on `agv_8`. Splitting in four gains only on `kanban8`,
whose first states fill a slice before its later bits are in use. On `agv_8` halving took 81 s against 94 in one pair of runs, and
on `pallets_7` they tie. `pallets_7` with 40 MiB takes 30 s against 7 to 11, and `safety_7` with 16 MiB 11 s against 6.

What is left: each turn learns its steps and images anew, and on `kanban8` 16% goes to collecting the batches' arrays and 9% to
walking the tree.

## Several owners

Owners that divide by a hash undo the slices, since a step to another owner waits for that one's turn.

| Three workers | By a hash | By a tree | One worker with all the memory |
|---|---|---|---|
| `agv_8`, 150 MiB | unfinished at 100 s | 72 s | 101 s |
| `kanban8`, 288 MiB | a third after 100 s | 56 s | 95 s |

So a spilling group takes its tree from its owners' censuses, and again whenever the states have grown fourfold. Three nodes of 48 MiB answer
`agv_8` in 87 s.

The chain on three such nodes ran at 7,000 states a second. I blamed the spilling group, and made owners take a census before any slice is
crowded. But the search was not on disk at all: it had been spread by a hash for its memory. A chain now stays on its node and spills, and ends in 58 s.

## When to give up

| Model | Rule |
|---|---|
| A random net whose frontier is 93% of its states | No disk if two more steps at the present growth would reach the limit. At 85% for any memory, a net just below that could fill the whole limit first. Three nodes of 1,200 MiB refuse this one after 60 s and 3.2 GB of checkpoints. |
| Two counters that trade a growing batch, so that every bit keeps changing | Each turn pays for its tables, and earns 8 MiB for each full portion of work, but at most 64 KiB for a new state. Six memories are free. |
| An unbounded model that spills well | Tables of 8 times the memory, at least 4 GiB, and half of the disk's room |

The first rule of this kind compared wall times, so one pause of 45 s ended a job. The present one reads no clock. Its first version let the
last portion of a turn earn in full, however small, and then never ended the two counters.

## What went wrong

- **Batches do not commute.** A packed state must be restored as visited before it arrives as a successor, or its edges count twice. So a turn
  takes in all unsorted batches before it expands, passes on each before the next, and slices take in their batches before each cut.
- **New tables repeat what is meant to happen once.** Each turn asked anew whether the task is unbounded, which takes seconds, and counted
  early. Whatever tables learn or count must be checked against spilling.
- After a turn ran out of memory, I tried it again with a lower threshold. The simulation found batches that fill the memory in one call. Now
  the dead tables' markings are sampled, without their steps, and the slice is split.
