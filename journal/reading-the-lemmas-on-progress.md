# Reading the lemmas on progress

**Problem.** Lines with buffers are proved on slices, with lemmas that say what the rest of the line does for a slice. No one but their author had read those rules, and the random tests hardly reached them:
a small true claim is proved on the whole line first. Another model read each rule against [the language](../docs/language.md), and checked the lemmas themselves on the listed graph.

**It found one false pass.**

## The false pass

`live` and `leads to` passed in a mode that lacks a buffer, such as a bypass. A lemma speaks of a station's conditions in all modes. Where the station is absent, its exact copy has no tokens, so
`not blocked and stock < 3` was true. Its interface had no observable marked, so the same condition was false. "The buffer gets room" was proved on the first and used on the second.
There its goal never came, so each marking counted as on the way to it, and won any game. The observables of an absent station now have the values of its empty marking.

It was found by asking which formulas are read in modes for which they were not written. A plain `stock < 3` does not show it, since an observable never begins with "not".
The new random lines then met it in 2 of their first 36. On a small model the walks refute the claim before the lemmas are tried.

## The rules

| Rule | Why it holds |
|---|---|
| A region | It is the values of the observables under which every marking of the cover has the goal. Values that no marking has are those of no real state. That needs each cover to agree on the values, which is where the false pass was. |
| No lemma rests on itself | Each is proved from those that were complete before. A later one for the same goal replaces it, and both are true. |
| Following a sure path | The real path is finite, and each of its steps is an edge that is natural or has an operator's signal, also if it starts in a missing station. Each such edge wins or stays among the held markings. The goal's step must win, and a marking where the goal may hold is not held. So the path wins before it ends. |
| Solving by increments | Wins only grow, so a held marking stays held. A new one is first taken on hope, and dropped unless each step wins or goes to a held one. Only then does any win. |
| Using few operators | An operator or a path that gained nothing is in no win. A lemma names the operators of the paths that it follows too. |
| A rival with the same windows | Both starters are exact and have their tokens and guards, so the rival is due whenever the other is. Each group of its steps must win. |
| A goal on all paths | An endless path ends up in one part. If that has neither the step nor a marking where the state may hold, the path meets no marking of the region again, since its rest is also fair and lets time diverge. The lemma was proved with each switch that the wait can take. |
| Time must diverge | It passes in some marking of the part again and again. It cannot where something is urgent, or where a clock that never restarts has passed the value that stops it. |
| A rare step can be avoided | Its rival has the same arcs and a weaker guard, falls due, and is not rare. A rare step that the rival forces is not avoidable, and is judged by itself. |
| The policy for running out can be kept | Take the fair transition that has waited longest, each alone, and else what is due, with a rival for a rare step. Only starters are fair or rare, so no step forces a rare one. No loop in no time is left, so time diverges, unless an urgent switch opens. |
| Events cease, guards come to hold | Each fact is about all paths of that policy, so it may be assumed for the next. Parts that each hold from some point on hold together. |
| Opening a switch | The policy's path is a sure path whose goal is the open switch. No held marking may be frozen, so the path wins or its time diverges. Its region is the switch's own mode, since elsewhere nothing would end it. |
| A path, or else an escape | The path that fires the fair transitions in turn meets no doubtful marking before an escape. Under symmetry an escape must be one for each renaming. |
| Fewer other ways than a path | Leaving out a side of an "or" makes a stronger claim. It cannot be refuted, since a fair path is never known to be missing. |
| A switch cannot recur | Between two of its passages the station starts afresh, and then only undelayed steps of the loop's modes fire. |
| Interfaces for buffers | The inference uses nothing that only a composite station has. A timer is known behind an interface only on a place with one token. |
| Symmetry with lemmas | The sure paths are part of the graph whose swaps are found, and are renamed with the goal. Regions and all paths are judged without symmetry. |
| Splitting by a guard's places, against time locks | Each marking fits the case of the greatest thresholds that it reaches, and the loop does not change those places. Their thresholds are those of all members. A smaller loop keeps them constant. |

## Comparisons

`LemmaComparison` takes each lemma, and checks it in each reachable state of its region, by a search of the interpreter's graph that shares nothing with the covers.

All of these ran with the false pass mended.

| Models | Compared | Differences |
|---|---|---|
| 1,060 of `RandomBufferedLines`, of which 302 were drawn with equal machines side by side | 32,500 lemmas, and 254 switches that wait for several stations | 0 |
| 869 of those lines, 300 of them further ones | 6,979 false claims, each on every rung | No pass |
| 3,347 of the four earlier kinds of random lines | 19,900 lemmas and 139 such switches | 0 |
| 19 mutants of the smallest packaging and batch plants, with shrunken times | 827 lemmas and 80 such switches | 0 |
| 379 such mutants, 288 of them faulty, against the exact search | 37,085 passes and 2,288 longest times | 0 |
| 3 mutants of the small batch plant | 428 passes | 0 |

The mutants say little of the lemmas: the ladder was cut short after 5 s on 172 of the 379, and after 8 s on the small ones. Most have too many states to list.

## Side conditions broken on purpose

Of 48 changes to the rules, the 21 random lines of `ProgressLemmasTest` notice 25, and its hand-made flaws 19 more. The random lines missed all that concern the policy, and nearly all that concern urgent switches.
Four go unnoticed, and by reading none of them can give a false pass:

- A lemma's path may pass a frozen marking. That only costs later proofs.
- A goal's state counts where it surely holds, and not where it may. Both are the same for an observable.
- A game without switches follows a path to a switch. No such game gets one.
- A forced rare step counts as avoidable. Its rival could fire in place of the step that forces it.

**Wrong guesses.** Three of the hand-made flaws were at first no flaws, since a buffer never filled or `fair` ruled the loop out. So each test first asserts that its claim is false.
Another hid its side condition, because the claim was also false in a way that the slice could see.

The long line of that test at first left `no_standstill` open, since single stations cannot use a lemma on a buffer. It is now also tried on each station with those that it reads.

## The plant that nobody tunes on

With `--verdicts-only`, three threads and 120 s, on a busy machine, the junction is now decided at each size. Each is one run.

| | Smallest | Small | Medium | Full |
|---|---|---|---|---|
| Seconds | 7 | 17 | 43 | 105 |
| Seconds of processor time | 25 | 67 | 129 | 328 |

This was before the instances of a flat model were grouped into stations. The ladder did not do it alone. From the small size on, a count decided the `AG EF`, and at the two larger sizes some of the `leads to` with both `after` and `within`.

## What stays open

An operator's step that needs time to pass where a feeder is due cannot repeat, but the search for endless paths keeps that loop. So "the feeder feeds" is no lemma beside such a stop button.
