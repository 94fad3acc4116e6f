# Levels and their order for plain nets

## The problem

At `db93b1b`, `check` answered 67 of a sample of 118 contest nets in 20 s on two cores. GreatSPN's choice among several
heuristics explained 19 of the 28 nets that only a peer answered. We had one level for each place and one order, of least span.

The sample was split by family, alternately in alphabetical order: 58 nets for tuning and 60 held back. Work is in millions of
diagram edges visited by the search for reachable states, and a million takes 20 to 70 ms. All times come from a machine with
a load of 30 to 85 on 22 cores, one run each. Those of `db93b1b` are from an earlier run, not side by side.

## Result

Nets answered by a default `check`. Every answer had the contest's states, edges and deadlock.

| | Tuning half | Other half | All |
|---|---|---|---|
| `db93b1b` | 33 | 34 | 67 |
| Units and the race of orders (`421c926`), with the new guided search for counterexamples | 47 | **38** | 85 |
| Also random walks, and other work on saturation and counterexamples (`28c5305`) | 49 | 44 | 93 |

Only the 38 is an unbiased figure. Its failures were then studied, which led to the walks and to charging trials for their relations.
The target of 95 was not met in this run. Three of the 25 failures took 4 to 17 s of processor time when composed alone.

## Units

Tasks are canonical, so a file's declared order and its NUPN units are gone by the time that they are laid out. Kovalyov and Esparza's
concurrency relation recovers them from the structure, in at most 0.5 s. It was chosen over P-semiflows, whose number can be
exponential, and it finds dead transitions too: 705 of 1,554 in `ASLink-PT-04a`. Exclusive places are then joined along the ways that
a token takes. That gives about the declared number of units: 609 for 609 in `DLCflexbar-PT-4a`, 215 for 216 in `BART-PT-005`.

Units gave most of the gain. Least span, the better way up; a dash is over 30:

| Net | Places | Units | Work by places | Work by units |
|---|---|---|---|---|
| `CloudDeployment-PT-7a` | 264 | 29 | - | 8.5 |
| `CloudReconfiguration-PT-314` | 2,585 | 7 | - | 14, then 0.7 |
| `StigmergyCommit-PT-03b` | 1,231 | 5 | - | 4.2, then 0.7 |
| `Raft-PT-06` | 188 | 38 | - | 6.5 |
| `SmartHome-PT-19` | 741 | 23 | - | 13 |
| `IOTPpurchase-PT-C12M10P15D17` | 111 | 98 | 5.1 | 7.0 |

The second figures came from showing each value only the transitions that need its marked place.

## Orders

Work with the order upright / upside down; a dash is over 65, or over five times the best so far.

| Net | Span | Tovchigrechko | Sloan 2:1 | iRank | Sloan 1:16, by places |
|---|---|---|---|---|---|
| `BART-PT-005` | - / - | - / - | - / 10 | - / - | - / - |
| `CANConstruction-PT-010` | - / - | - / - | - / - | - / - | 24 / - |
| `HospitalTriage-PT-none` | 63 / 35 | - / - | 13 / - | 34 / - | - / 1.5 |
| `SieveSingleMsgMbox-PT-d0m36` | - / 32 | 32 / 42 | - / - | 9.6 / 5.5 | - / - |
| `SmartHome-PT-19` | 41 / 13 | - / 2.6 | - / 12 | - / - | - / - |
| `Vasy2003-PT-none` | 10 / - | - / 0.2 | - / - | 0.1 / - | - / - |

No order wins twice in a row, and the rule that transitions should start low often picks the wrong way up. So we race
instead of choosing by a metric.

Eleven orders were recorded on 30 hard nets, and races were simulated on those records. Adding the best next order each time took the
nets answered within 200 from 18 of 25 (span) to 21 (Sloan by places) and 23 (iRank); Sloan and Tovchigrechko then lowered the mean cost.
Span by places, the old layout, cost a little more in the simulation, and was kept so that no net loses its old order.

Letting the leader in states found take over was the one setting of the race that mattered (geometric mean of work plus 15: 63 against 77).
First challenges from 2 to 4, and growths from 2 to 4, were within noise.

## What did not help

- Annealing on cut edges alone, or on the widest cuts. The first composes both `ASLink` nets in under 20, but starts so slowly that the race
  drops it. That is the race's weakness: the winner on `BART-PT-005` has found 2^7 states when the losers have 2^28.
- Ranking by the growth of the states found, by the local states met, or by the size of the live diagram. None told winners better.
- Numbering a unit's places along its token's flow, so that saturation fires in that order: within 30% either way on nearly all of 19 nets.
- FORCE and sifting after Sloan mostly led back to the span order.

## Counterexamples

Four nets of the held-back half that `db93b1b` answered had timed out. These three were counted within seconds, and then sat in the guided
search, which weighs each of a thousand successors. Random walks before it took `Referendum-PT-0500` from 17.8 s to 0.4 s,
`ViralEpidemic-PT-S04D1C1A03` from 17.9 s to 0.1 s, and `DES-PT-20b` from over 18 s to 2.2 s.

## Open

All tables of work are from before `9945a67`, which saturates a step below the levels that it only tests. Since then, the span order of
`DLCflexbar-PT-3a` takes 29 instead of 1.1, and `DLCflexbar-PT-4a`, which `db93b1b` answers, times out. Nets with hundreds of tokens
on a place, and two-dimensional grids, are out of reach of every order tried.
