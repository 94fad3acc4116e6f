# Deep, narrow graphs

## Problem

A bottling line with rolls of 241 labels and pallets of 1,200 bottles repeats itself only after 289,200 bottles. It has 5.1e9 states in
3.0e7 markings, but only some dozens of markings are pending at a time. Batches held 2.4 markings, one thread took about 50 s (extrapolated
from 39 s for 79% of the markings), and no second owner could help. A night that edited such a line did not finish.

All figures are single runs of that line on a busy machine. Visits are counted, and 4.4e7 are needed with few seeds.

## Decision

`DepthWatch` looks at a search after 65,536 small, cheap batches. It has the search start again with another encoding if a random walk finds eight times
as much ahead as behind, and if a trial search from one state of the walk soon has full sets. The new search has two additions:

- **Seeds.** Every 2,048 steps or more, the walk's state joins the frontier. Each is reachable, so no count can change.
- **Regions.** Markings are grouped by a place invariant, modulo 1, of all but the rarest steps. A round lasts until each owner is at rest.

With 16 owners taking turns on one core, the search has 3 rounds. Their work adds up to 49.5 s, and their slowest owners to 8.3 s, of which
the first round, with the whole walk, is 3.9 s. It has not been timed on separate machines.

## What each part gained

| One thread | Markings a batch | Visits | Seconds |
|---|---|---|---|
| No seeds | 2.4 | | about 50 |
| 32 seeds | 15 | 4.5e7 | 36 |
| 128 seeds | 32 | 4.5e7 | 35 |
| 512 seeds | 52 | 4.8e7 | 42, of which 8 to count at the end |
| 2,048 seeds | 72 | 5.5e7 | 45 |

I expected full batches to gain three or four times. They gain 1.4, since a marking costs a microsecond even then. So the larger gain must come from more owners.

| Regions, 16 owners | Moves that leave one | Visits |
|---|---|---|
| Invariants modulo 2^32, owners running freely | 3.2% | 5.8e7 |
| The same in rounds | 3.1% | 5.6e7 |
| **Invariants modulo 1, in rounds** | 0.04% | 5.0e7 |

Modulo 2^32, the rare steps of both the roll and the pallet must leave a region. Modulo 241, which fractions can express, only the pallet's do.

## What failed

- Bits of the marking that seldom flip give about a hundred regions, each left after 200 steps. That is about what a seed's sets take to fill.
- Admitting new markings at once within a region made nine times as many words of diagrams, and doubled the time.
- How often a move occurs among the stored markings says little of how far apart it is along the cycle. The walk's counts do.

## What is left

- 16 threads on three cores took 31 s and 85 processor seconds. Owners compute their sets separately, and over half of the markings were counted at the end.
- A search that resumes from a checkpoint gets no further seeds.
- A goal that is first met after the new start may be sighted far along the cycle.
