# Deep, narrow graphs

## Problem

A bottling line with rolls of 241 labels and pallets of 1,200 bottles repeats itself only after 289,200 bottles. It has 5.1e9 states in
3.0e7 markings, but only some dozens of markings are pending at a time. One thread takes about 50 s, and no second owner could help.
One night has 26 edits of that line. With a faster filler and some checks it has 1.1e8 markings (*medium* below). With a filler that can just outrun the packer
it has about 1e9 (*giant*), by extrapolation from rolls of 240, 245 and 250. That night did not finish.

All times are single runs on a machine with more work than cores, and may be twice too long. Visits are counted.

## Decision

After half a second of a narrow search, the coordinator runs a `DepthScout`. It walks once around the cycle, and puts three things into a new encoding:

- **Regions.** Markings are grouped by a place invariant, modulo 1, of all but the rarest steps. The regions fill the groups of shards in the walk's order.
- **Seeds.** One state of the walk for each group. Each is reachable, so no count can change.
- **The number of owners** that the walk's length and the regions can keep busy.

The search starts again once it has a second core. Each owner gets a stretch of groups in a row, and adds only the seed at its beginning, whenever it is
given shards. So moves and checkpoints need nothing new. There are no rounds, and no rebalancing.

## The three designs

| Design | Commit | Result on 12 one-thread owners |
|---|---|---|
| The first owner walks during the search. A seed every 2,048 steps, hashed regions, rounds. | c08ebf5 | A former owner went on sending seeds, and the attempt ended with "a message was lost". The unedited line got no seeds. |
| The walk comes first. The same seeds, regions dealt by the walk's weights, no rounds. | 4ba68cc | Medium: 1.8 visits a marking, 49 s. Giant: 5.5 visits a marking and rising when half of its markings were found, after 200 s. |
| **One stretch and one seed an owner** | | Medium: 1.43 visits a marking, 34 s, and the owners' markings within 5% of their mean. Giant with rolls of 245, a fifth of its length: 2.7 visits. |

Every seed has the way on which its sets fill searched again. On the giant, one thread from the start makes 5.1 visits a marking if the cycle has 1,200 bottles, and 2.2 if it has 6,000.
So that way is about 4,200 bottles, or 23,000 steps. The trial says 32 steps, since it compares only the markings on the walk, and the table fills on paths that no random walk takes.
With one seed an owner, a wrong trial wastes processor time, but no owner visits much more than a single thread would have. Many seeds made fuller batches, which gained 1.4 times on one thread. That is given up.

A stamping press with two wear counters, written afterwards, has 5.9e8 states. Four threads took 44 s, where the last release took 187 s on its one. The counts agree.

| Regions, 16 simulated owners | Moves that leave one | Visits |
|---|---|---|
| Invariants modulo 2^32, owners running freely | 3.2% | 5.8e7 |
| The same in rounds | 3.1% | 5.6e7 |
| **Invariants modulo 1** | 0.04% | 5.0e7 |

Modulo 2^32, the rare steps of both the roll and the pallet must leave a region. Modulo 241, which fractions can express, only the pallet's do.

## What failed

- Bits of the marking that seldom flip give about a hundred regions, each left after 200 steps. That is about what a seed's sets take to fill.
- Admitting new markings at once within a region made nine times as many words of diagrams, and doubled the time.
- How often a move occurs among the stored markings says little of how far apart it is along the cycle. The walk's counts do.
- New owners first took the ends of the stretches, searched or not. A group that grew from 2 to 12 paused for 19 s, two seconds before its end. Now only groups with few markings move.
- A new start that counted its states from 0 looked to the planner like a search that finds nothing. It stood still for 86 s behind composition.
- The giant's table overflows after 8,000 steps, also in its degraded mode. I blamed a goal sighted far along the cycle for the missing trace, but the sighting made little difference.
  The table fills only in the normal mode, whose markings counted as far from the goal. That search had no path after 50 s and 2.4 GB. Comparing the places that
  switches keep, it has both after 14 s and 0.4 GB.

## On machines

One-core machines, default options, one run each. The night that did not finish took 185 s on 400, and all but its giant were done after 57 s.

| Line | States | Nodes | Seconds |
|---|---|---|---|
| The unedited one, with no history | 5.1e9 | 28 | 17 |
| A longer cycle | 1.5e10 | 32 | 21 |
| One that skips labels | 5.6e9 | 6 | 53 |
| The giant, given its group at once (660b84f) | 4.9e10 | 59 | 122, of which 16 held for checkpoints |
| The giant in its night, forecast at 0.2 s (98c3526) | 4.9e10 | 24, growing to 117 | 178 |

## What is left

- The giant was slower on a growing group of 117 than on a steady one of 59, with half as much processor time again. The cause is not known.
- The scout takes one core for 1.5 to 3 s.
- A line that skips labels has no single cycle. Its walk soon meets itself, so it asks for 4 to 9 owners where it could use more.
- The group keeps its size to the end, even if only one owner still has work.
- To show that a goal lies too deep for a trace takes longer than the count: 60 s against 12 s on a smaller press.
