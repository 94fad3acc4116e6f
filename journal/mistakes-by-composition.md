# Mistakes and other forms of property, by composition

The funnels, nudges and restraints below have since been [replaced by a search for traps](seeking-traps.md).

**Problem.** A night of the full `modes.py` lasts as long as its worst revision. The base took 37 s, but five of twelve kinds of mistake took over 130 s on the clock, and so did tightened bounds.
An added `AF` had no verdict after nine counts.

Work is in the meter's units, about 20 million (M) a second. The full base's count has 180M, and one image of its diagrams about 6M. A trace of 200 moves needs some hundred look-ups, so its roofline is under 1M.
All was tuned on single mistakes in the base, on seed 7's r081 and seed 2's r281, and last on seed 21's r223, which had been the slowest of a night on many machines.

## Traces

| Option | Outcome |
|---|---|
| Forwards, guided by the goal's markings, in turns with sets (before) | 5 to 220M for a far goal. r081 has 142. |
| Backwards among all moments, towards the declared marking | No path after 20M and 82,000 moments. Emptying a line backwards is as hard as filling it. |
| **The same, among the sets that the count knew after each of its 1,000 turns** | 60 to 1,500 moments for a goal; all of r081's invariants in 33M. The sets add up to about 70 MB. |

The price is length. The median trace of r081 went from 30 moves to 40, that of the worn electrode from 98 to 174, and that of a tag which stays on its conveyor from 32 to about 115.

| To shorten them | Outcome |
|---|---|
| **Begin at a moment that comes by a switch from an old one** | r081's median from 81 to 34 (measured together with a short search off earlier paths) |
| Up to six random beginnings, and the shortest result | Mostly longer than the first; 116 stayed 116 |
| Branch off earlier short paths, guided or breadth first | 110 and 122. Removed. |

The rings that give shortest paths now share 25M, where each trace wasted that much. A worst wait is narrowed to one moment before it is followed back: 150M became 7M.

Two mistakes of mine showed only in whole runs. The sets were dropped whenever *garbage* made memory short, which cost one revision 460M. And states from the store have no turns, so tightened bounds
after their base had no end after 200 s. They are now counted again when a trace needs it: 35 s.

## Properties that ask for a path

| Change | Gain alone |
|---|---|
| One trapped state refutes `live` and `AG EF`; all goals share one funnel towards the entry | An unwired belt: 1,200M for the verdicts become 100M |
| Try the trap of the first goal for the others | A worn electrode: 1,112M become 673M in all |
| Nudges: resume a resting line, or end its order | A resume that is optional: 333M become 48M. r081: 523M become 327M. |
| Hold back a rival transition, chosen by trial runs | r223, where only the longer repair frees a station: 1,000 to 1,500M for a property become 70 to 200M |
| Remember long searches, since a failed claim is judged twice | 100M on the worn electrode |
| Remember a goal that all states reach | A vehicle line in eight modes: 860M become 6M |

My first nudges also counted a trial walk that met the goal. On the lines of `night.py` that happens by luck, and each property then wasted up to two counts. It was on main for an hour.
Funnels that cannot tell now share one budget.

## Waits

Module proofs needed only sample states: 110M less in the base, and 1,000M in r281. Ruling out cycles without time now begins with the structure: 15M become 6M in the base, 265M become 111M in r281, and 525M become 18M on the vehicle line.

A property at the top level needs one failing state, not all. So `AF`, fairness and least times go forwards too, and the old check runs only on the few states of one path. Work of the whole medium check, of which the count has 22M:

| Property | Before | Now | Now, full (count 181M) |
|---|---|---|---|
| `AG (p implies AF q)` that holds; that fails | none in 40 s; 173 | 44; 33 | 363; 212 |
| Two `A[a U b]` | none | 36 | 223 |
| `leads to` under `rare`, near; far | 216; none | 30; 58 | 200; 464 |
| `leads to` under `fair` | none | 33 | 232 |
| Least time of a cycle; of a run-out | none; none | 43; 43 | 241; 490 |
| A module's `AF` and failing `leads to`, in 35 configurations | none | 182 | 401 |
| `AF` in the initial state, and `AG AF` | 139 | 87 | 837 |
| Two `E[a U b]` in the initial state | 103 | 91 | 753 |
| A response with `EX`, and nested `EF` | 222 | 156 | 1,289 |

Under `fair`, saturation walked through the moments that had been dropped, and a false cycle stayed (404M). A last pass action by action removes it.

## Processor seconds

One thread, `--method compose --memory 2500m`, on a machine with a load of 30 to 90.

| Check | 48aed045 | Now |
|---|---|---|
| A tool change that does not renew the electrode, in turns | 130, 134, 131 | 39, 39, 36 |
| r081, in turns, while its funnel still gave up after 32 slow rounds | 173, 174, 172 | 79, 79, 78 |
| r081 with 96 such rounds and twice the work, once | | 51 |
| Seed 21's r223, once | 698 on a machine of the cluster, with the new traces | 126 |
| Seed 2's r281, once | 229 | 104 |
| All added properties at once; all bounds cut to a third | neither ended in 150 s | 34; 39 |

The diagrams' kernels became faster on the same day, and "now" includes that.

## A second source

Exploration (48aed045, `--no-reuse`) and composition give equal counts, verdicts and longest times on the **medium** base, on all its added properties, and on six mistakes. A seventh, the short watchdog, has 6e8 states and was not explored in 1,500 s.
They also agree on 22 models with the forms above, tiny and small. 34 tiny models equal 0.4.0. Full answers have no second source.

## The profile, and next steps

The base now has 417M: the count 181, five run-out times 137, the funnels 60. Revisions such as r281 have diagrams ten times as large after a count of only 3.5 times the work, and every pass costs accordingly.

1. A run-out time that fails is followed twice. Keep its worst start.
2. Shorter traces: rank by the length so far as well as by the turn, or smooth the path afterwards.
3. A task with one configuration has one turn, so its far traces are as slow as before. `TimeSaturation` could give milestones.
4. An until in the initial state, and nested formulas, need whole sets. A walk would settle most.
5. `AG not deadlock` takes a whole preimage (90M in r281), although the count knows the answer.
