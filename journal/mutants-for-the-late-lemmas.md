# Mutants for the late lemmas

**Problem.** The last rules of [interfaces for other plants](interfaces-for-other-plants.md) came after [the reading of the narrow interfaces](reading-the-narrow-interfaces.md) had run its mutants.
They had met only random models, and no second reader. Another model, which wrote none of the proofs, first wrote a new plant, and then read and tested them.

**It found no wrong pass, wrong bound or crash.** On the new plant, the proofs decide all invariants, required events and single stations' deadlines, but **no `live` and no home state**.

## A plant that nobody tuned on

It was written from the language's manual and the factory alone. It tests pump housings for leaks: a press, a shuttle, three vacuum chambers that share a pump and a spectrometer, and a marker, in 40 modes and in milliseconds.
Its tiny size has 89,734 states, and all holds there. The full size ran with `--verdicts-only` on four threads and a limit of three minutes, once in each form, at `011166c8`.

| Form | Load on 30 cores | Verdicts | Hold | Fail | Open |
|---|---|---|---|---|---|
| As first written | Up to 44 | 1,741 | 1,330 | 46 | **365**, after the 60 s that a model with a finding gets |
| Without the failing requirement | About 100 | 1,641 | 1,334 | 0 | **307**, after 493 processor seconds |

The failures are a fault of the plant: its valve block can starve a chamber. The walks found that. In the second form, these stay open: all 220 `live`, the 40 waits of the press for the shuttle, the 40 of `no_standstill`, 6 of deadlock, and the home state.
All but four of its passes came within the first half minute. Why the rest stay open was not looked into, and nothing was changed for this plant.

## The rules

| Rule | Why it holds |
|---|---|
| A lemma for each wait of a shared station, and for what others read of a composite one | They only choose goals and slices. The region of each is found by the same search as any other's. |
| Retimed stations on interfaces, and a lone one exact | They only choose what is exact. An interface is inferred in all modes, and one without times has all its runs. |
| A timer that one mode lacks | A place has a clock in all modes if it needs one in any. So the interface also notes a switch that restarts it from a mode without that timer. I had suspected a false deadline here. |
| A shown timer that two transitions of one step empty and refill | Its place shares one token with all that arcs join to it, so the second transition has none to take. |
| A search with lemmas is never sorted | Lemmas of games are drawn into the graph whose swaps are sought. Formulas with lemmas on loops take no swaps, and a sorted region refuses them. |
| Spared attempts, second tries, large shapes, the line's budget for one station | They only leave searches out or add some. A lemma is published after its search has ended. |
| Bounds first, and invariants beside the rest | Time is taken to diverge only once the board has the bounds. A cover reads the invariants once. |
| A pass that is dropped once all is decided | An interrupted search throws. It posts and stores nothing, and assumptions become lemmas only together. |
| The store | A key has every component of the cover and the query. Lemmas are components of those, and an answer names them by their indexes there. |

## What was compared

A mutant has one to three blind edits: a time by one unit, a window, a dropped guard, arc or wire, a rival, a jam, a `fair` or `rare` line, a switch, or a tighter bound. A count without walks and proofs gave its answers.
The ladder then climbed it twice, without walks. Once it was as shipped, but for the counters. Once it refuted nothing, sorted and stored every search, and had no whole line for paths, none at all, or a 30th to a 300th of its budgets. That makes lemmas decide.
A quarter of the climbs had two threads. One store served 150 mutants in turn.

| Mutants of | Number | Faulty | Passes | Bounds | False questions | Lemmas held to the listed graph | Differences |
|---|---|---|---|---|---|---|---|
| Six plants, at `011166c8` | 1,498 | 1,101 | 77,563 | 15,118 | 19,790 | 13,121 | 0 |
| The same, after the ladder's passes were rearranged | 696 | 515 | 36,287 | 7,053 | 8,770 | 6,690 | 0 |
| Four small models aimed at the rules above, also after that | 956 | 838 | 36,649 | 2,526 | 14,834 | 14,768 | 0 |

Passes, bounds and false questions are summed over both climbs. About 120 mutants of the first row came again in the second.
The plants are the factory and the leak test, each with one oven or chamber and short times, and a hall, a wafer tool, a packing line and a batch plant of at most 22,000 states, written for this.
Of 6,300 climbs, 1,337 were cut off after 0.7 to 1.5 s, so the last pass is tested least. Another 54 mutants are left out, since their counts met the limits that the test had set.

| Rule | Mutants in which it was used |
|---|---|
| A lemma on a shared station's wait; on what others read of a composite one | 1,832; 1,904 |
| A lemma with retimed stations on interfaces; with a lone one exact | 577; 883 |
| A lemma from the whole line for a deep buffer | 571 |
| Sorted regions: loops; games | 383; 271 |
| Swaps of entries | 459 |
| A clock that runs on; a shown timer that a switch restarts | 285; 93 |
| Levels below a mark; parts away | 355; 591 |
| A spared attempt; a second try; a shape known to be too large | 2,061; 43; 56 |
| Games with lemmas; loops with lemmas | 2,628; 2,622 |
| From the store, which may be from the same mutant's first climb: an interface; a lemma's region | 2,864; 1,692 |

Two mistakes were built in to see that the comparison can fail. One took a region's doubtful values for sure, and gave wrong passes. The other left times out of the store's keys, and gave bounds of another revision. Each showed within 70 s.

**On three local nodes,** 24 further mutants ran with `--verdicts-only`, eight of them with times in thousands. Walks and proofs decided 13, and a count came first on 11. All verdicts and bounds agree with a local count.
Of their 125 traces, 35 were replayed by `replay`, and all hold.

Warnings were not compared, but for whether a mode is entered. Nor was the leak test with several chambers: even with short times, two have over 300,000 states.
