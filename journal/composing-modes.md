# A line with many modes, by composition

**Problem.** Composition counted the medium `modes.py` line (40 configurations, 1.1e8 states) in 11 to 20 s, but its 40 properties had no verdict within its limit on work.

Work is in the meter's units, which do not depend on the machine's load: about 20 million (M) a second. All was tuned on the small and medium bases.

## What the profile showed

The finished diagrams of all 40 configurations have **70,000 edges**, and one image of them costs 0.5 to 1.5M. That is the roofline of any pass. Yet the count took 117M,
one `AG EF` 123M, and one station's `leads to` 640M: 404M to go back edge by edge, and 234M for its longest time. So no operation was slow. The sets *on the way* were 30 times the final ones,
and there were hundreds of rounds.

## The changes, each with its own gain

| Change | Medium | Full |
|---|---|---|
| One search for a home, for twelve `live` and `AG EF` | twelve searches become one of 123M | one of 1,867M |
| `leads to` forwards | 640M become 2 to 5M for a station; all 19 take 35M | all take 280M |
| Near configurations first, in the count | 117M to 22M | 3,245M to 189M |
| The same backwards: the home; three `E[.. U ..]` | 122M to 30M; 43M to 27M | 1,867M to 147M; 283M to 166M |
| The funnel, in place of those four searches | 56M to 14M | 313M to about 70M |
| A worst wait that begins near the entry, for five traces | 220M to 25M | not measured before; 5 to 25M for each path |

**Forwards.** I expected trouble, since going tick by tick [ties the levels together](composing-time.md). But the waits begin in *all* phases at once, so each layer is as regular as the reachable set, and they shrink.
Backwards, a layer is "more than k units remain", which is a maximum of sums. Steps are guarded by the response's formula from the top level, and saturation's scopes still fire them low down.
A cycle shows when all moments of one layer have come again. Cycles without time are ruled out once, for 3M: leaving out the transitions that need a delay makes the rows of steps short.

The forward search builds no traces. It hands the old check a set with one worst wait, and that does the rest. My first version kept this narrowed check for all claims of a property, so a second one with `after` took its least time from it.
I found that by reading, after it had landed; the random tests had not. A test now has the case.

Picking any worst wait made the path to its start cost up to 131M, since one given state is far harder to reach than one of many. So the start is now the first that a path finds among all worst ones.

**The order of turns** was the largest gain, and I had not planned it. It is saturation's idea, applied to configurations. Medium count:

| Which configuration is next | Work |
|---|---|
| In turns, by index (before), or breadth first | 117M, 106M |
| The cheapest last turn; the least work so far; the most new states for its work | 113M; 112M; 88M |
| The furthest from the entry | 107M |
| The nearest, with ties broken at random | 26 to 55M |
| The nearest, urgent switches first | 38 to 40M |
| **The nearest; first those that switch straight back, then the urgent** | 22 to 31M |

Backwards, the forward order took 50M, its reverse 67M, and the nearest to the goal 30M.

**The funnel** came before that, when a search backwards still cost 123M. It now saves a quarter of the full check (45 to 34 s).
My first one took every step and switch as early as possible, and stuck at 1.8e6 moments: a door that opens again at once freezes the line. Left undisturbed, 1e8 states run into 130 within a few dozen units.
The guided search then needed up to 16M for one of them, since the entry's marking says nothing about ending an order. Random walks need next to none.
On the lines of `night.py`, whose delays have no windows, it failed every time, and cost up to 25M. It now stops after a round that shrinks a large set by less than a tenth.

## What did not pay

| Tried | Result |
|---|---|
| Other orders of the levels (eight of the race's) | 96 to 118M, against 117M |
| A cache four times as large, with rarer collections; a quarter of the size | 110M; 120M |
| Closing only what newly enters a configuration, in three ways | 112 to 128M |
| Following each claim of a module's property forwards by itself | 33M, against 32M for one search backwards among the states that wait |

## Processor seconds

One core of a machine with a load of 80, the whole command, start-up included.

| Check | Before | Now |
|---|---|---|
| Medium, composed, without properties; three runs in turns with 0.4.0 | 11.4, 11.1, 12.1 | 5.4, 6.7, 7.3 |
| Medium, composed, 40 properties | no verdict | 10.2, 12.0, 11.4 |
| Medium, default method | no verdict after 1,949 | 12.8 |
| Full (1.2e10 states), default method, `--memory 3g` | not run | 37 |
| Twelve small revisions after their base | 781 | 20 |
| Full revisions of seeds not tuned on: two tightened bounds; a sixfold audit counter | not run | 42, 52; 44 |
| The same, with mistakes that need traces | not run | 35, 63, 93, 104, 129, and one unfinished (see below) |
| The lines of a small `night.py --properties --modes 8`, not tuned on, composed | 9.8 | 8.6 |

All answers equal 0.4.0's on the 13 small models, on 100 tiny revisions of another seed (3,255 properties, of which 34 fail), and on that `night.py`. 0.4.0 has none at medium and full size.

## Next steps

At full size the count now has 189M, the `leads to` 280M, the funnels 70M, and ruling out cycles without time 18M.

1. **Traces of mistakes** are the dearest part of a night: one search for a deep counterexample took 912M, and one for a failed `E[.. U ..]` 636M. `QuickestPaths` and the rings of `SetPaths` should get the order of turns, or use walks.
   A claim that needs a trace is also judged twice. Seed 7's r081, whose watchdog is too short, was **not finished**: composed, it had its verdicts after about 60 s and was then still seeking paths at 72 s, when I stopped it.
   With the default method, exploration was working alone after 130 s, in `MethodRace.awaitTrial`. I did not find out why.
2. `ModuleProofs` could spare composition the stations' `leads to`, which are over half of the 280M. It needs sample states, and `InstantLoops` for the undisturbed line.
3. `AF`, `A[.. U ..]` and fairness still go back edge by edge. `AG (p implies AF q)` could be followed forwards.
4. A line that never returns to its first state has no home unless it has exits. A state from the funnel's end could be one.
