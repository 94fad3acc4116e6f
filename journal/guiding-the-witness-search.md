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

## Goals behind a drift of clocks

On 400 machines, two revisions of a transfer line with a miswired `blocked` input (night of seed 14, `r150` and most likely `r172`) were
counted in about 70 s, and then traced on one core for 41 s and over 50 s. I first suspected their deadlock, which takes 2 s.
It was the invariant that not all buffers are full, which one thread's count of `r150` meets only after 58 s of 69. The line comes
within one token of it early. The last token takes dozens of cycles through the same markings, while the clocks drift.

The nearest-first order finds that path by itself. Beside the others it did not, even with more than the same number of turns:
they keep bringing it new clock values, most of which lead nowhere. And since each expansion counted as a token, it left the
markings near the goal just when it had to stay.

Thousands of visits, on the line cut out by itself. A visit takes 20 to 100 microseconds. With `>`, there was no path when the time was up.

| Turns for the nearest | Expansions count | `r150` | `r150` at half the times | `r172` |
|---|---|---|---|---|
| One in three, as before | in full | > 561 (60 s) | > 228 | not run |
| None | | not run | > 843 | not run |
| One in three | by their root | > 285 | > 406 | > 312 |
| All | in full | 141 | 145 | 204 |
| All | by their root | 88 | 92 | 150 |
| All | by their logarithm | 88 | 110 | 128 |
| 3 in 4, and a share of the rest | by their root | 142 | 190 | > 325 |
| 7 in 8, and a share of the rest | in full | 187 | 341 | > 335 |
| **7 in 8, and a share of the rest** | **by their root** | 116 (3.5 s) | 115 (1.7 s) | 216 (5.8 s) |
| 15 in 16, and a share of the rest | by their root | 101 | 138 | 210 |

The larger share applies only once there have been more than two turns for each known marking, so never in a plain net. With the
logarithm, a marking with a long timer could keep the turns for ever. Giving novelty half or a quarter of the extra turns changed little.
A search state by state, ranked by rare pairs of clock values as in composition, had no path in 6 s in any of eight variants.

On 25 plants and fault models with a goal, and on 134 lines of nights, all but seven took the same visits within 5%:

| Model | Before | After |
|---|---|---|
| `safety_8` | 62,000 (4.0 s) | 27,000 (1.7 s) |
| A safety line of a night | 34,000 (1.9 s) | 21,000 (0.7 s) |
| **Another safety line** | 35,000 (3.2 s) | 75,000 (6.9 s) |
| Four more, of a second or less | 19,000 to 62,000 | between 47% fewer and 15% more |

A goal that only the other orders find can take up to eight times the visits. The slower safety line seems to be one.

## What is left

The deep markings of GPPP-PT-C0001N0000000100 and SatelliteMemory-PT-X01000Y0032 were not reached, and that of
DoubleExponent-PT-003 took 750,000 visits. Their counters must go far from their final values, many times over. The search
then visits much of the graph, at about 300 bytes a marking, and may run out of memory where the counting did not. The
remedies are in [searching-backwards.md](searching-backwards.md).
