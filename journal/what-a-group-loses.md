# What a group loses

## Problem

Two [nights on 400 machines](nights-with-properties.md) were stopped unfinished: seed 23 after 150 s, and seed 22 after 240 s. On 64 machines, vehicles missed 10 s and pallets 20 s.

*Machines* have one core each, and their processors differ by up to 2x. Three clusters of 64 were borrowed, for 41 core-hours. Equal runs on different machines of one cluster differ by up to a fifth, so single runs show only large effects.
*One thread of owners* means seven owners that take turns in one process, on a busy machine. *Work* is in words of new nodes. Every run that ended had the exact counts. The runs on machines had temporary switches and traces, and those with
`--spread 64` were also kept from shrinking.

## The bound of the two nights

| One thread | States | Processor seconds | ns a state | In the night's group |
|---|---|---|---|---|
| Seed 23, the base's pallet loop | 3.9e9 | 122, busy machine | 31 | 60 on 7 machines |
| Its revision 49 | 1.7e10 | 327 | 19 | 57 on 6 to 11 |
| Seed 22, one configuration of the base's transfer line, no properties | 7.8e8 | 27 to 43, busy machine | 35 to 55 | 110 on 12, for the whole line with its properties |

| | Seed 23 at 150 s | Seed 22 at 240 s |
|---|---|---|
| Tasks of over 3e9 states: ended; left | 22; 30 | 24; 4 |
| Their states so far | 6.1e11 | 3.0e11 |
| One thread's cost of that, at 19 and 35 ns | 11,600 s | 10,400 s |
| All other tasks | 400 s | 5,200 s |
| **So far, on 395 cores** | **30 s** | **39 s** |
| Core-seconds that passed | 59,000 | 95,000 |

Six of seed 23's loops, run again for 200 s, were still unfinished at 1.2e10 to 2.2e10 states. So its bound is over 35 s, and 60 s would need groups that are three fifths efficient.
They are a fifth efficient: nine machines are 2.0 times one thread on revision 49.

| Where the core-seconds went | Seed 23 | Seed 22 |
|---|---|---|
| The large tasks' necessary work | 20% | 11% |
| Their extra work, with batches, checkpoints, moves and new starts | 42% | 40% |
| Other tasks, and compositions | 1% | 5% |
| Waiting, or held by a group and not yet used | 37% | 43% |
| Cores that nobody held | 0 | 1% |

Seed 22 had 109 resizes of tasks that were over 70 s old. One lump of about 60 cores went from group to group: to one at 81 s, and on at 90, 97, 111, 122, 132, 138, 141, 153, 165 and 169 s.
Some of its lines also seem to have turned to words, filled their memory and begun again.

## First cluster: why do owners wait?

**Question:** is it slow machines, uneven rounds, pauses or round trips? And why did a third of seed 23's loops stand still? Every owner logged every round.

| Seconds, added up over the rounds | Seed 23's base on 7 | On 14 | Revision 49 on 9 (second cluster) | Pallets on 64 | Vehicles on 64 |
|---|---|---|---|---|---|
| Rounds | 1,059 | 1,070 | 1,228 | 1,111 | 341 |
| The mean owner's processor time | 25.9 | 13.7 | 77.3 | 3.9 | 2.2 |
| That of each round's busiest | 33.1 | 18.8 | 100.6 | 6.8 | 4.4 |
| The longest time for which an owner was busy | 52.1 | 32.5 | 140.5 | 17.0 | 8.6 |
| The longest pause of a Java collector, which is part of that | 5.2 | 3.2 | 14.2 | 3.5 | 0.5 |
| The rounds | 54.6 | 36.1 | 138.1 | 33.4 | 14.6 |

- Small groups wait for each round's last owner. Uneven work is a fifth to two fifths of that. The rest is what takes its core: the collector, the compilers, its links and the host.
- Large groups wait for messages. A nearly empty round takes 8 ms on 7 machines, 11 ms on 14 and 17 ms on 64. Spinning in place of sleeping changed nothing (38 s for 35), nor did two hops for three (35 s).
- Seven of the large loops on 64 machines never ran out of memory, as I had guessed. They stood still for checkpoints of 7 to 9 s, a move of 8 s, and a last count of 25 s. Two were suspended so that others could grow.
- Of their processor time, 13% wrote sets, 8% read them, 5% compressed, 4% collected and 3% was links. Early in revision 49, seven owners also take 1.7 times as long as one for their images, since they visit more and share no nodes.

## What was kept

| Change | Its gain alone |
|---|---|
| **Sets that are not interned travel in runs**, and are interned at neither end | One thread of owners, half of the transfer line: 31.8 s for 39.6, and 464 MB for 865. Seven machines: 96 processor seconds for 115; 37.6 (their first job), 24.0 and 23.3 s for 35.1 (likewise), 27.1, 28.2, 28.3 and 29.1. Nothing for pallets, whose sets recur. |
| A writer's numbers lie in one array of longs, which is fetched ahead | Pallets: 1.6 s for 1.9 to write what is left at the ends of rounds. Under 2% of the whole. |
| **A young search asks for 64 machines at once**, if it has got half of what its rounds suit. An old one keeps its rounds. | Vehicles left to themselves: 14.0 and 15.4 s, for 21.0 on the first cluster and 16 before. They had gone from 1 to 9, 22 and 44 owners, and the last move took 2.3 s. |
| Free owners need 49 machines, not 41, and return to rounds at 2.5 times the backlog | Seed 23's base had taken as long on 44 free owners as on 7 in rounds. One cold run of vehicles returned through a passing backlog, and took 30 s. |
| **A move is priced by the part of the group's time that it saves**, and one that saves a quarter does not wait. Speeds are trusted more. | Seven machines, one with a busy loop from about 12 s on: 58, 61 and 65 s. With no moves 62, 86 and 86, and with no loop 52, 62 and 64. The former rule was not run. |
| Free owners are surveyed however busy they are | Vehicles on 64, two with a busy loop: 10.4, 11.6 and 12.3 s, as with none. With one loop, 11.5 s against 13.0 without moves. |
| A group of shards is halved if it would overfill its owner by a quarter | By reckoning, the fullest of 400 owners had 1.56 times the mean, and now has at most 1.25. Not run on machines. |
| **A donor keeps the cores that its receiver does not need**, and a width over 200 tells no more of a task's length | These are the two causes of the wandering lump that I found. The simulated nights do not show it: eight nights of pallets take 205 s either way, each 183 to 233. Not run on machines. |

Sharing the rest among all groups that move, or doubling several, gave the same means. Each failed a single seed of the simulated nights by a few percent, so I kept the smallest change.

## What was dropped

| Tried | Result |
|---|---|
| New markings wait longer where rounds are long (8b77cb70) | 6 to 8% less work on the transfer line and revision 49, which took 148 and 181 s for 159 and 171. Vehicles took 35 to 40 s for 33 to 41. Lines that visit a marking once did up to a third more work. |
| A cache of homes (0d305a56) | Finding homes is half of the free vehicles' time. The cache saved 9% on one thread of owners, and nothing on machines: 11.4 s for 10.9 and 11.1. |
| Batches and messages under 200 KB, to die young (86bb8f57) | 20.7 s of collections for 20.2 |
| A free owner's backlog counts as its load (26a92f79) | With two busy loops 10.0, 10.6 and 13.1 s, for 10.4, 11.6 and 12.3 |
| Links that remember no nodes | The same on the transfer line, and 12% dearer on pallets |
| Batches that leave and arrive during a round | 11% less work on the transfer line, but 2% less time, before their messages |
| Rounds with homes; no scouts | Over 45 s for 35 on pallets; 27 s for 28 or more |

## A node's memory

A link with TLS takes 12 KB outside the heap and 6 KB on it, for both ends together, measured on 1,560 links. So 390 peers add under 30 MB. With its heap at the limit, the largest node of the first cluster took 3.3 GB and left its machine 430 MB.
Batches in flight do grow with the group, by 1 MB a member, and gather at the slowest. They lie on the heap, so they could fail a search but not a machine.
The machine that was lost on 390 nodes held a twentieth of the states that its successors later held without harm. So a lack of memory is unlikely, though not disproved.

`MarkingHandoverTest` threw on 3,000 seeds only because it did not widen a counter that overflowed. With that, all 3,000 agree.

## Wrong guesses

- The first 15% of revision 49 took 37% less time when new markings waited. The whole search saved 8%. Orders cannot be compared on a part of a search, since each leaves other work for later.
- I took the heap's garbage for batches, without a profile of allocations.

## What is missed, and the limit

| Aim | Now | Roofline | Between them |
|---|---|---|---|
| Vehicles on 64 machines, 10 s | 10.4 to 12.3 s, and 14.6 s as a cluster's first job; 14 to 15.4 s left to itself | 59 s over the 48 cores that links and hosts leave: 1.2 s | Free owners take 360 processor seconds: 1.5 times the visits of rounds, and half of it for homes. Then 1.5 s to widen, 1 s to ebb, and 1 s for moves and checkpoints. The warm-up has no free owners. |
| Pallets on 64, 20 s | 27 and 28 s left to itself; 27 to over 32 s with `--spread`. The old code took 30 s on the first cluster. | In rounds, 1,111 of 17 ms: 19 s with no work at all | Free owners take 770 to 1,270 processor seconds. They visit a marking three times, and their sets come in pieces that no memo knows: 9 to 20 times the work. |
| The plain night, 60 s | Not run again | Over 35 s for seed 23 | A group's 2.5 times the processor time, and its rounds at 1.8 times the mean owner's |
| 50 times one thread on 400 | Not run again | | |

A group still cannot grow once it has counted. Its owners have freed their tables by then, so it would have to load its checkpoint and judge again. [That was tried, and reverted](two-scheduled-runs.md).

Next, by worth: let an owner that has ended its round expand for the last one; find homes from a table of each field, without a walk; collect the heaps of a group in the same round.
