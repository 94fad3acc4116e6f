# Free owners

## Problem

On 64 one-core machines, owners that work in [rounds](spreading-sets.md) wait for three quarters of the time. A nearly empty round costs 13 ms or more, and a full one
lasts as long as its busiest owner. The aims for the five largest plants were 10 s for vehicles, 20 s for pallets, and 7 s for the transfer line, the controller and the safety cell.
A prototype in C++ had met them without rounds.

All times are of the job, with checkpoints, on warm nodes, and every count was exact. Each figure is one run. Processors differ by up to 2x, and each cluster had others.
*Busy* is the owners' time outside waiting, added up. It includes what their links take from the core.

## What was built

| Part | Class | For |
|---|---|---|
| The lowest depth first | `DepthBuckets`, `DepthOrder` | Words; diagrams |
| Urgent steps stay at home | `HomeFinder`, `Grouping` | Diagrams |
| Messages paced by their cost, small ones over a grid | `Pacing`, `Hops` | Every engine |
| Scouts, once the whole group lacks work | `StarvationWatch`, `IdleScout`, `BlindSearch` | Words; diagrams |
| Lending | `Lending` | Words. Diagrams spend under a third of their time on images, and to send a set costs as much. |

## First cluster: do free owners of diagrams win, and what does each part add?

| Seconds (busy) on 64 machines | Vehicles | Pallets | Transfer | Safety, to its count |
|---|---|---|---|---|
| Rounds | 15.2 | 29.0 (295) | 14.2 (177) | 12 |
| Rounds, with homes | 22.2 (256) | | | |
| Free, lowest depth first | 16.6 (576) | 32.9 (1,424) | | |
| **And homes** | 12.7 (526) | 24.9, 21.0 (1,144, 999) | 13.0 (446) | 10 (551) |
| And twice the pause between messages | 9.9 (451) | | | |
| Homes, but no moves | 13.3 | | | |
| Homes, but three hops for two | 14.2 | | | |
| Homes, and new markings wait for every eighth depth | | | 12.2 | 29 with its trace |

Neither free running nor homes gain alone. Homes halve the bytes. In rounds they cost more than they save.

## Second cluster: which pacing, and where do rounds stop winning?

Vehicles. An owner waits so many times 0.25 ms for each link that it has used.

| Busy; idle | 16; 2 | 32; 2 | 64; 2 | **32; 4** | 32; 8 | 32; 2, not compressed | 8; 3, no grid |
|---|---|---|---|---|---|---|---|
| Seconds | 12.5, 11.1 | 11.0 | 10.9 | 10.5 | 10.2 | 11.1 | 15.3 |

The last column is the former pacing. Sending batches straight from 8 or 256 KB, for 32, changed nothing. With a busy loop beside one node, vehicles took 10.4 s.
With an idle factor of 2 and more eager moves they took 15.7 s, and stood nearly still for 3 s near the end. I take it that the idle owners' messages filled the slow one's core.

| Seconds (busy) on 16 machines | Vehicles | Transfer | Safety |
|---|---|---|---|
| **Rounds** | 19.0 (143) | 18.3 (163) | 20.4 (160) |
| Free | 35.2 (459) | 22.1 (251) | 26.6 (385) |

So rounds stay. Free owners do up to three times the work at any size, and win only where a round is mostly latency. `RoundChoice` asks for over 40 machines, which is interpolated, and for short rounds.
Changing over sorts every marking again, so only a group that grows leaves its rounds.

## No order mends the extra work

Ten local processes, on a smaller vehicle plant and pallet loop. Work is in millions of words.

| Order | Vehicles: visits; work | Pallets |
|---|---|---|
| Rounds | 6.0e6; 105 | 3.3e6; 65 |
| **Lowest depth first** | 1.2e7; 314 | 6.7e6; 164 |
| New markings 12 levels later | 1.1e7; 258 | 7.3e6; 175 |
| New markings last | 1.2e7; 255 | 8.3e6; 198 |
| Old markings 12 levels later | 1.4e7; 446 | 9.0e6; 223 |

## Stretches stay

A bottling line of 2.9e9 states took 10 s on ten local processes in [stretches](deep-graphs.md). With scouts in their place it was not done after 40 s.

## Scouts and lending

On 64 machines, the controller as diagrams took 17.5 s with scouts that were started at once. Without them, on the first cluster and with its pacing, it was not done after 26 s.
As words it took 15.9 s with scouts, and had a fifth of its states after 33 s without. A scout's step takes about 1.1 µs on the plain interpreter.
Lending did nothing for the transfer line as words on 64 sound machines: 13.2 s with it, and 12.9 s without. These times of words are of the whole command.

## Slow and lost nodes

- **A killed node** cost mostly the work since the last checkpoint, since those grew to 60 times their cost apart. Now they stay at 20 times. Free owners each go on when their own part is written,
  so a checkpoint of pallets costs 0.11 to 0.23 s, for 0.13 to 0.64. A kill there, 8 s after the last checkpoint, cost 9 s: 0.1 s to notice, 1.5 s to restore, and the rest to repeat.
- **A node that barely runs** handed its states over at its own speed. Below an eighth of the usual speed, its group now goes back to the checkpoint. My first rule did so in every phase,
  and a simulated task lost its whole search while it traced.

The transfer line on four node processes, with the fault after 20 s. Five such clusters shared one machine whose host was busy. One turn of the old build passed the limit of 130 s, and in one its `stutter` cluster did not start.

| Seconds | None, on three | `stop` | `slow` | `stutter` | `kill` |
|---|---|---|---|---|---|
| 3efd70b | 76, 86 | 91, 88 | 88, 90 | 114 | 94, 88 |
| e0c3076 | 84, 78, 81 | 73, 74, 77 | 88, 85, 101 | 83, 84, 86 | 78, 81, 90 |

Not built: survivors that keep their states. Each would have to keep all that it has sent since the checkpoint, and an attempt would have to outlive a member.

## What the simulation found

It now runs three in seven seeds without rounds, and requires moves, resumptions, changes of the grouping, scouts and properties among those. They lost no state. The changed timing showed two older faults:

- A search that ran out of memory between two polls was taken for a chain, and ended although other nodes were free (11 of 150 seeds).
- The search for endless steps went through hundreds of empty rounds on 72 owners.

## Wrong guesses

- I expected free owners to do less extra work in small groups, where all have a backlog. They do as much.
- I expected the safety cell to lose much without rounds, as it did in the prototype. On 64 machines it gains a little.

## What is missed, and what to try next

With all 64 machines from the start, diagrams take 10.5 s for vehicles, 21 to 25 s for pallets, 10 s for the transfer line, 9 s to count the safety cell and 17.5 s for the controller. No aim is met.
A group starts in 0.4 s, and counts and ends in 0.3 to 1.2 s. Between those, the owners of vehicles and pallets are busy for nine tenths of the time, so the limit is their work:
eight to eleven times that of one thread. The transfer line's are busy for two thirds. In order of worth:

1. **Growth.** Left to itself, the search of vehicles grew from 1 to 13, 30 and 55 nodes, and took 16 s. That was with free owners in every group. `usefulOwners` still sizes a group for rounds.
2. **Measure what `RoundChoice` assumes.** Its bounds on the work come from these four plants. No task of over 1,000 processor seconds was run either way. Nor was the untimed engine timed on machines under the new pacing.
3. **The trace of the safety cell** took up to 7 s after its count. The owners now join in after 0.4 s, for 3 s, which was not timed.
4. **The controller's owners** search for under a fifth of their time. Its scouts start only after half a second.
5. **512 groups** are too few for 400 owners. A group that is divided loses its homes.
