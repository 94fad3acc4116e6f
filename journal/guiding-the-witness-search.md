# Guiding the witness search

## Problem

Paths come from a search of their own, towards a marking that is known to meet the goal. It was tried on the deadlocks
of the contest nets with over 200,000 states, on the plants, and on one deep marking of each net, given as an invariant:
the head of the queue when the frontier was last at half its peak. Each case had 4 s on a busy machine.

| Version | Cases not solved, of 61 | Deadlock of AirplaneLD-PT-0100 |
|---|---|---|
| Breadth first for 20,000 turns, then also greedy | 16 | not solved |
| The same, without a list that was copied whole each time that it grew by one | 9 | 1.5 s, 244 MB |
| Guided once the search is wide, and also by novelty | 2 | 0.24 s |

I took the first row for a fault of the order. Much of it was that list, which only a profile showed.

## Orders tried

A third order took turns with the two. On the 15 hard deep markings, with 3 s each:

| Third order | Not solved |
|---|---|
| **New facts, then new pairs of facts, among markings at the same distance** | 4 |
| New facts and new pairs alike, at the same distance | 3 |
| New facts only, at the same distance | 9 |
| New facts and pairs, at any distance | 9 |
| A distance drawn at random | 8 |

The first two differ by one case that was near the limit. The first mostly needed fewer visits.

Guiding from 10,000 additions on made some plants' traces longer (`safety_7`: 144 steps for 121). So guidance now starts
early only if the frontier has 4,000 markings.

## The places that an invariant reads

One revision of a full night fills all buffers of a transfer line only after 247 moves. Its path was the last thing that
the night waited for. Only the invariant's places must become as in the sighted marking, so they now weigh more.

| Weight | 0 | 4 | 10 | **30** |
|---|---|---|---|---|
| Visits | 208,000 | 117,000 | 131,000 | 102,000 |

That is one model, and the weight was chosen on it. Counting a marking's expansions four times gave 50,000 with this
weight but 151,000 with a weight of 4, which looked like chance, and was left out.

## What is left

The deep markings of GPPP-PT-C0001N0000000100 and SatelliteMemory-PT-X01000Y0032 were not reached, and that of
DoubleExponent-PT-003 took 750,000 visits. Their counters must go far from their final values, many times over. The search
then visits much of the graph, at about 300 bytes a marking, and may run out of memory where the counting did not. An
exact remedy would walk back through the owners' logs.
