# Reading the narrow interfaces and the sorted loops

**Problem.** The rules of [interfaces for other plants](interfaces-for-other-plants.md), and the changes that [the walks](random-walks.md) made to the replay, had been read only by their authors.
Another model read each against the code, compared them with the listed graph and the exact engines, and built their likely mistakes in.

**It found no wrong answer.** It found that the random tests no longer used symmetry.

## The tests had lost symmetry

Each search is now tried first with 30,000 moves, for which no swaps are sought. Before, that was so only with a store. Most covers of a small model fit into that, so the random
comparisons sorted next to nothing. I noticed because mistakes in the sorted loops went unnoticed by traps written for them, and a counter showed that no swap had been found.
That budget is now a parameter of `CoverRuns`, and the tests of false claims and of lemmas set it to 0. The product is unchanged.

## The rules

| Rule | Why it holds |
|---|---|
| A hidden output | Only transitions that it forces in missing stations go with it. The cover adds such a one only if it forces another or is watched, and both cases keep the output. Otherwise the builder throws. |
| A quiet input | Its arc keeps its label, so the step stays whole. It restarts no timer that a deadline rests on: that place is shown, and is safe, so no step refills it unseen. |
| A dropped assumption | The interface still lacks the arcs for a breach, which no real run needs. In the circle, the first breach is met in its own station's proof, whose cover shows all its observables. |
| A region over fewer observables | Each marking knows those that are left, so it falls under just one value. |
| The last event of a phase | It is a function of the station's run, and any such function gives a sound automaton. |
| The clock that runs on | Windows and caps are recorded anew after the choice. A switch restarts the places of the observables in any case, so a late option waits anew. |
| Without times | Arcs only widen and caps only rise. A deadline of a shown timer keeps its delay, and the clock is still no older than that timer. |
| Levels, and parts away | They are only further observables. |
| Swaps of entries | Each real state has some image among the markings, and each check is asked of all its images. An entry is judged at its own unsorted marking. |
| Sorted loops | A real path meets a marking under finitely many renamings, so under one of them infinitely often. What that real clock or fair step does is an image of something in the part. |
| Tarjan's search | Each set has a new number, so an edge into an earlier set is never inner. |
| Lemmas by increments, and invariants beside waits | Each cover reads the lemmas once, and each lemma is true when it is published. |
| Large shapes | Nothing but the excesses and the lemmas on progress remembers a skipped search, and the last pass forgets both. |
| A rival with a weaker guard | It is due whenever the rare step is. No rare step is forced there, since each must start steps. |
| The replay | A move is followed unchecked only after it was checked from the same state. A late switch gives the same target, since clocks stop. A transition without a window is in no step. |

## What was compared

A copy of the ladder had counters, and was steered by each model's seed: it skipped early passes, took 3 tokens for deep, sought swaps in each search, and tried random slices
before its own. Some runs cut each search off at 60,000 moves, and those of the plants at 250,000. `RandomSharedLines` has equal cells, a deep buffer, a bell, a relay, and entries without a cell.

| Against | Models | Result |
|---|---|---|
| Each lemma, on the listed graph | 2,986 random | 69,468 lemmas, all true |
| Each verdict and bound, with further random claims | 1,900 random | 55,681 passes, all true. None of 62,569 false questions passed. |
| The exact engines, without proofs | 2,257 blind mutants of plants, 1,117 of them faulty | 148,242 passes and 14,794 bounds, all true. The ladder was cut off after 2.5 s on 717. |
| The walks' verdicts, times and firings | 1,559 random | 9,224 failures and 4,791 passes, all true. Failures were sought again through a switch in 415 models, and at another station in 996. |

The mutants are of the factory (129), bottling (620), plating (624), packaging (206), batch (178), the cluster tool (189) and small models (311), in their smallest sizes with shortened times.
Another 206 are left out, since the exact check met its time limit. Two of those looked like differences, because my harness took an undecided verdict for a pass.

Of the ladder's random models, so many reached each path:

| Path | Models |
|---|---|
| Hidden observables; tracked transitions; outputs | 3,148; 2,104; 1,671 |
| An output kept for a chain; for a question | 629; 1,811 |
| A quiet input that moves tokens; a dropped assumption | 1,579; 1,804 |
| A clock that runs on; a shown timer that a switch restarts | 452; 731 |
| Interfaces without times; parts away | 3,514; 770 |
| The line with an interface for a deep buffer | 790 |
| Swaps that move entries | 120 |
| Sorted regions: games; loops with swapped `fair` or `rare` lines; swapped modes | 1,351; 458; 364 |
| The last pass | 1,900 |
| The levels below a mark | None. So I compared 4,737 variations of a lane with feeders, many of them alike: 3,110 had levels, 1,452 lost an event, and no verdict differed. |

Two rules came later, and were in only 1,773 of these models and in no mutant: lemmas for a shared station's waits (960 models), and interfaces for basic stations whose times differ between modes (280).
All comparisons ran on one thread, so invariants beside waits were only read.

## Mistakes built in

Of 36, tests now notice 29. The others:

| Mistake | Why no test notices |
|---|---|
| Three that change which arcs are idle | They only add runs. Reasoned. |
| A swap may move the goal, or only fair lines are checked | The other conditions rule the same swaps out. Reasoned. |
| The excesses are not forgotten | The last pass mostly has larger budgets. It would only leave a verdict open. |
| A search with lemmas is sorted | **It would be unsound,** since a swap need not map lemmas to lemmas. One line in `ProgressProofs` prevents it. |

Random lines never noticed that a loop's images were left out. That takes a timer that restarts only while its cell is sorted to one end, which `SortedLemmasTest` builds.
My trap for fixed facts used the same cells at first, and so could not fail: they visit both ends.

## The short watchdog

Only 9 of the factory's 100 `detects` verdicts had been refuted in 60 s, against 36 before. Alone, that build's first walks found 5 and its longer ones 89, against 0 and 29 before. So the longer walks had not
come in time. They wait for the ladder's first two passes, which take 140 s of processor time on this faulty line, and 10 s on the clean one. The first walks now find 69, and the longer ones 87. They still come late.

I also feared that such a revision would mark the clean line's shapes as too large. It stored three, and the clean line asked for none of them. That is one pair of revisions.
