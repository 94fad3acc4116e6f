# A second reading of the proofs

**Problem.** A false "holds" is the worst bug that this product can have, and the prototype of [the proofs](proofs-on-interfaces.md) had two.
So another model, which wrote none of the `proof` package, held each rule in the code against [the language](../docs/language.md), compared the ladder with exact answers, and broke rules on purpose to see whether a test notices.

**It found no false pass, and no bound on the wrong side.** It did find that 31 of 83 broken rules passed the tests, and some gaps in what can be proved.

## The rules

Each was judged sound. The last column is the doubt that came nearest to a counterexample.

| Rule | Doubt | Why it holds |
|---|---|---|
| Clocks of a cover never stop | A kept clock that had stopped is lower than the cover's, and the target's windows tell the two apart | A clock is kept only if all intervals on its place stay, so both modes stop it at the same value. **A looser `keep` would break this.** |
| Deadlines of several windows | A window that closes before another opens | A wait avoids a box in three ways, and `waitBefore` has all three |
| Hulls, widening, extrapolation | A zone that is not closed, or an overflow | Each only adds points, and an unclosed zone prunes less. Times end at 2^27. |
| An edge sends all its events at once | An answer to its output triggers the edge, a cause that no real step has | That only adds runs. In a game it needs a cycle of forced transitions, and the station is then exact. |
| Forced transitions that may stay out | A step that is not maximal | A twin takes the place of each, and a step with a twin is a group of its own |
| Switches in an interface | Some clocks restart and others do not | Both the inference and the cover restart the interface's clock unless all are kept, and the inference has the real clocks |
| Merged modes and phases | A switch that only one mode has; a phase that may last for ever | The first is never sure, and caps are a part of a phase's signature |
| The circle of assumptions | Two wrong arrivals in one step, each hiding the other | The first in causal order has a step of the cover, also under concurrent firing, where any subset may start. Breaches are reported before inputs are matched. |
| Lemmas | An entry that is never really taken | Lemmas are proved from all entries too |
| The longest and shortest time | Loops of switches in no time | Where all that can happen is switches, each state is at rest, which has no bound, or has an open urgent switch, which gives a cycle of those |
| `fair` and `rare` | "Can fire" speaks of states, and a cover of moments | A sure option needs no wait, and a rival in a group is an edge from the same state |
| Games | A clock that is bounded only since an urgent switch stops time | Such a marking may be frozen, and the line is then not left to run |
| Groups | Two steps with the same inexact members, of which only one is real | Outer transitions that the cover lacks can be added last, so they take no token first |
| Exits | Two clusters that win by each other | An entry wins only from an earlier pass |
| No loop in no time | A restarted station that moves because a kept one has changed | All other places count as filled and emptied |
| The store's key | A forgotten input | A search reads only the two records that the key writes out whole |

The search for a real run along a failed proof came later, and was only skimmed. It passes nothing, and the board replays each of its runs.

## Comparisons

No walk came first, so false claims met the proofs.

| Models | Against | Compared | Differences |
|---|---|---|---|
| 2,057 of `RandomTangledLines` | The plain definitions | 90,977 passes. Besides, each model's bounds made one unit too tight, and for 1,201 of them their four rarest markings denied. | 0 |
| 1,316 blind mutants of plants, 776 of them faulty | The exact search | 73,461 passes and 5,394 longest times, of which 4,638 equal the value | 0 |
| 132 random lines with all times multiplied by 1,000 to 70,000,000, on two threads | The plain answers for the unscaled line | 2,263 passes and 599 bounds | 0 |

The mutants are of the smallest factory, bottling and plating lines in tenths, and of small single models. Each has one or two edits: a time, a guard, a target, a wire, a twin of a transition, `anytime`, `urgent`, `keep` or a setting.
Over half shared one store. The exact search had 4 to 5 s and the ladder 2.5 to 4 s, which cut it short on a tenth. Mutants without an exact answer in that time are not counted.
The target of 5,000 mutants is **not met**: each takes about 2 s of a core.

`RandomTangledLines` first draws how often a model uses each feature, so that a few meet often. It adds what the first generator lacked: two timed arcs on one transition, rival transitions, outputs that pass an input on,
deeper nesting, another module under the same names, rewired modes, `restarting changed clocks` and sums across stations.

## Rules broken on purpose

One build had 84 faults, each behind a switch, so that one run of the plain definitions served all.

| Tests | Faults noticed |
|---|---|
| `ProofTrapsTest`, and the random models at their usual seeds | 52 of the 83 that were tried |
| With `ProofRulesTest` and `ProofTimingTest` | 77 of 84 |

Among the unnoticed were "grant every guess unproved", "ignore the events of missing stations in a game" and "keep an interface's clock over any switch".
Random models miss such rules: they need an event that no walk sees, or three features at one moment.

The last seven seem to change no verdict, which is reasoned and not shown. They are three parts of a group's key that the other parts imply, a widening that drops a zone which was expanded already,
a forced edge triggered by one input only, the two tokens of a place whose declared tokens vary, and exits for a formula with two `EF`.

**Wrong guess:** that such a test stays sharp. Once failed proofs became real runs, a false claim was refuted on an exact slice before it met an interface, and `ProofTimingTest` noticed 1 of its 8 faults.
With a third station, the slice is not the whole line, and it notices all 8. The random comparison has the same blind spot for claims that read all stations. The first row above was not measured again.

## What stays unproved

- The ladder alone decided everything in 46 of 47 clean factory mutants, 150 of 189 of the bottling line, and **none of 212 of the plating line**, which is flat and has a periodic scan.
- An invariant of only one of two modes that look alike, and `fair_path_exists` with a `rare` retry, were never proved. The ladder has since gained a rule for each.
