# The gate's contract

**Problem.** `--against --new-only` guessed from the nets' texts what might hide a fault. That took ten rules and a third check, left two known wrong passes, and blocked good work.
A tester, a model, had it stop 11 of 34 clean revisions of a factory line. With one `fair` and one `rare` line it stopped a plain timer edit.

The question that it asked has no answer. "Might a fault appear if the model behaved otherwise?" is true of every mended fault. In the test of the hidden jam, the revision that had to pass and
the one that had to be stopped have the same graph of 7 states.

**Decision.** The texts say only what is *asked*. All else is a fact about the reachable states of the two models. [The manual](../docs/comparing.md) has the five sentences.
`Escapes`, `Influences`, `Wiring`, `ClaimCones`, `AssumptionReach`, `WaitRoutes`, `ModeReadings` and `UrgencyTrial` are gone: 1,210 lines. The package is only about 470 lines smaller, since the facts and `--accept` came.
`LiveSteps` stays, because the transitions of an instance are what `live` of it means.

## Where the facts come from

| Option | Why not, or why |
|---|---|
| Each verdict carries them | The cut wait is a few lines in `ResponseCheck`. But every other judge of a `leads to` would have to give it too, with two stored formats, and every plain check would pay. Not built. |
| Bound them from the texts | That is what failed. A slower press that runs into an old switch changes no switch. |
| **Read the two results, and ask a further check for what they lack** | Chosen. No engine knows of the gate, so each method serves it, and a plain check costs what it did. |

| Fact | Read from the result | Asked otherwise |
|---|---|---|
| Vacuity | A `value` above 0 rules it out. The warning tells it of a property with one configuration. | The same claims with the warning denied, and each configuration a family of its own |
| Need for `fair` or `rare` | A `leads to` has no longest time | The claim without the lines |
| A cut wait | Never | `WaitProbe`: a twin of the switch carries the wait into a copy of the mode without transitions, where no response comes |
| A cycle in no time | The warning, if all states were searched | The model with the warning denied. If both models have a cycle: the shortest time of `t leads to t`, for each transition that could be on one. |

The old model is asked only about facts that the revision has, and nothing is asked of a revision that is stopped anyway.

- A cut wait is no CTL formula. The logic cannot speak of the state after a step, nor avoid a step. `after 0` does not stop at the response. Hence the variant of the model.
- An optional switch that ends a wait takes no path from it. Counting those would stop every new mode that an operator may switch to. So one counts only if a switch that carried the wait has gone.
- **Wrong guess:** that the result already tells of each cycle. Past 100,000 states it only samples, and the factory's 8 modes all say "not ruled out". The full search takes 2.6 s after a check of 3.9 s (small, tenths, one run).
  That is the price of the contract, on each revision that changes such a net. The medium line, whose ovens cannot jam, has no such warning and needs no search. The full one was not measured.
- Comparing the one cycle that each result names was rejected: a second cycle need not be the one that is named.

**What still passes, by the contract.** A wait that the same urgent switch could already end, and now ends more often, as long as some wait gets its response. A second retry in a property that already needed `fair`.

## Bounds

A bound was part of a module's text, so any change was a loss. It is now compared as a polynomial in the module's parameters, which are never negative. Comparing the instances' values alone was not enough:
the factory has an oven module that its small size does not use. Bounds at the top level had the same fault, and no test had shown it.

A bound that is computed from a timer is looser if the timer is longer. That is a changed requirement, and needs `--accept`.

## An undecided old model

Its result is kept in the store for a day, under its files and limits. A check of 2 s still runs, so that a verdict which has been stored since is found.
Giving the old model only as long as the revision took was rejected: a stored revision would then leave a cold old model undecided, and `grown` would depend on timing.

## Measured

Three nights of the small factory line in tenths, of 20 revisions each, every revision against its parent. Which revisions loosen a bound was worked out from their constants, apart from the gate.
The second row adds a `rare` jam, a `fair` acknowledgement and a `leads to` that needs it.

| Night | Clean and no looser: unsure | Looser: unsure | New findings: exit 1 | Only the parent's finding, in unchanged nets: exit 0 |
|---|---|---|---|---|
| As generated | 0 of 40 | 9 of 9 | 8 | 3 |
| With `fair` and `rare` | 0 of 40 | 9 of 9 | 8 | 3 |

On the first and third night, 0.6.0 was unsure of 3 of the 26 clean revisions that loosen nothing, and of 17 of them with `fair` and `rare`. The 3 were tighter bounds of a module.
With the contract none is. The three passes in the last column follow a revision whose new requirement fails. They add a comment, add a requirement, and change a timer by less than a tenth.

An old model in milliseconds, which meets `--time-limit 15`: the first revision took 20 s and the next 6 s. On two nodes it was 19 s, and then 5 s twice. These are single runs on a busy machine.

## Tests whose expectation changed

| Test | Now | Why |
|---|---|---|
| `HiddenJamsTest`: the braked press | `ForestalledJamsTest`: both revisions pass, their graphs are equal, and a property about the work makes the jam new | The old test asked for two verdicts on one graph |
| `HiddenJamsTest`: a jam that moves to a mode that allows it (4 cases), or to a new mode | There too, and they pass | The jam is not reachable, or the model allows it where it is |
| `HiddenJamsTest`: the two loops | `NewLoopsTest`, unsure | The allowed one was a known wrong pass |
| `HiddenBehindOldSwitchesTest`: a shorter shift (9 faults) | `ForestalledFaultsTest`: each passes, and is new if the shift's work is required | Sentence 5 |
| Its tests of a mode that has always broken a claim, a jam after a holding mode, a pause, a wait split among modes, two waits for a mode, a slower press, and a `fair` line that was already needed | Deleted; they pass | Sentence 5: each requirement holds as written, with no new help |
| Its tests of the check without urgency: its limits, stopped time, no verdict | Deleted. `CutWaitsTest` and `NewLoopsTest` each have a further check without a verdict. | That check is gone |
| `SeeminglyHarmlessSwitchesTest`: a slower response | `CutWaitsTest`, unsure as before, by every method | |
| Its other 15 cases | Deleted; they pass | Sentence 5 |
| `HiddenFaultsTest`, edits far from a fault | Keeps its 7 faults of a wait. Those of an invariant, `live`, `AG EF` and `AG` pass. | Sentence 5 |
| `ObligationsTest`: a jam handed to a mode without its `live` or formula, a formula about paths, two top-level properties left behind, an old urgent switch with a new cause | Deleted; they pass | Sentence 5 |
| `ObligationsTest`: a wait carried to an old switch that ends it | Deleted; it passes | That switch could end the wait in the old model too |
| `ObligationsTest`: a new mode whose urgent switch restarts a waiting instance | `CutWaitsTest`: unsure, unless an old mode ends the wait in the same way. It passed. | A switch newly ends the wait |
| `ObligationsTest`: an urgent switch that leaves before the press starts | Unsure. It passed. | The property is newly vacuous |
| `ObligationsTest`: a new urgent switch, and a rare alarm | Unsure as before, in other words | |
| `ReleasedPassesTest` | Also has the rules of 0.6.0 | Its passes are shown as undecided |
| `RetimingTest`: two known false alarms | They pass | |
| `MorningTest`: a shorter mode, locally and on a cluster | A cut wait, which is then accepted | The shorter mode passes, and this again needs a further check on the cluster |

## A second reading

Another model, which wrote none of the above, tried to break the gate on real processes and judged the changed tests.

**It found two wrong passes**, both about waits. Each is mended, with tests in `CutWaitsTest`.

| Revision that exited 0 | Why | Now |
|---|---|---|
| A press loses its air and never finishes. A watchdog's urgent switch to `Off`, even a new one, then ends `start leads to finish within 7` in time. | Switches were told apart by their target alone, and the emergency stop to `Off` could always end that wait. Most lines have such a stop. | A switch is known by its target and its `when`. Its name would not do, since a guard can gain an `or`. The price: any edit of such a guard needs `--accept`. |
| The end of a shift ended some waits, and now ends all. Or an `unless` does. | The contract had no word for it. | It is a new vacuity: the property holds, and its response never comes. `LostResponses` asks one more question, only of properties with an urgent way out or an excuse. |

An `unless` beside a response that is a state is one formula with it, so the second rule cannot see that case.

| Changed expectation | Judgement |
|---|---|
| The replaced jam test | Right. Both revisions have the same edges, which the test asserts, so no rule on behaviour can tell them apart. It also asserts that the jam is new without urgency, and new once the work is required. |
| Faults that a shorter shift forestalls, and edits far from a fault | Right. The fault is not reachable, and each requirement holds as written. |
| A wait that a switch could already end, and now always ends | **Wrong**, and unsure again. The promise was to stop "a wait that a switch newly ends" and "a new vacuity". |
| A wait carried to an old switch that ends it | Right only if that same switch could end it before, which is now the rule |
| A second retry in a property that already needed `fair` | Right. It does not newly need the line, and a new line is still a change to accept. |
| Those that became unsure, and the two false alarms | Right |

**Without counts.** Revisions of the factory in milliseconds, with `--verdicts-only`, on seeds that nobody had used:

| Night | Clean and no looser: unsure | Looser: unsure | Findings: exit 1 |
|---|---|---|---|
| Small | 0 of 17 | 2 of 2 | 1 of 1 |
| Small, with `fair` and `rare` | 0 of 12 | 2 of 2 | None |
| Full | 0 of 4 | 1 of 1 | 1 of 1 |

**On two nodes**, nine uses of `--accept` accepted only what the manual says: not another instance, another module's namesake, an invariant beside a bound, another configuration or a finding.
An undecided old model took 14 s and then 6 s. With it remembered, a revision that dropped its properties and one with a deadlock were both unsure.

## A rename beside another edit

Names were paired only if nothing else differed. So a renamed instance beside a timer edit made its old findings new, and its requirements "gone".

| Option | Why not, or why |
|---|---|
| Pair the findings and requirements of each `keep` group that differs only in names | The 40 modes of a real line are one group, so any edit defeats it |
| Map the names inside each rule of the comparison | Ten classes read names, and a missed one is a wrong pass |
| **Guess the renames, apply them to OLD's text, and compare with that** | Chosen, as `Renaming` and `RenamedOldModel` |

The guess need not be right. The renamed OLD must itself pass as a revision that only renames, and is then checked like any model, mostly from the store. So whatever passes now would have passed as two revisions.
That test matters: an invariant called `AG` that is renamed to `EF` would otherwise rewrite the formulas too.
The guess is narrow on purpose. A mode that is replaced by one with other contents stays "no longer checked", and an old name that the model still uses for something else is not followed.

**Wrong guess:** that a new name is new to the whole text. The first try on the factory line renamed `vgr` to `robot`, which an input was already called. The mode that was renamed with it then went unpaired too.

A second model tried to get a revision through this. It repeated each comparison of eleven test classes of the gate with up to seven random renamings of the revision, some of them in a chain. Of 12,591 that had not passed, none passed through a followed rename.
14 passed by the older rule for a mere rename. In each, twins had swapped their parts, so the renamed revision was OLD itself under other names. Of 2,107 that had passed, 512 no longer did, since not every rename is followed.
18 cases by hand, with imports, arrays, swaps, `fair`, `rare` and `--accept`, gave the same answers locally and on three nodes, and each weakening was named. No stored form or judging rule had to change, since no earlier pass was wrong.
One case is ambiguous by nature. If two modes with the same contents are both renamed while an invariant moves from one to the other, the names follow the invariant, and the edit is read as one of the switches. The report lists those renames.

## No verdict under a short time limit

`check r001 --against base --time-limit 8`, on the small factory line in milliseconds and two cores, left 65 requirements undecided, where the revision alone decided all. The guess was that the revision waits behind OLD. It does not.
Both start at once, with two counts each, and the four share the cores. The deciders of both are needed from 2 s on, but waited 5.0 and 5.6 s for a core: a count that is judging cannot be suspended, and the waiting counts came first.
With `--verdicts-only` both models were decided in 6.6 s in all. These are single runs on a busy machine.

The answer is unsure and not wrong. Running the two in turn would double the limit, which was a bug of its own once. So the manual now says that they share the threads.
Later, the deciders came to [go first](verdicts-before-counts.md#under-a-short-time-limit) under such a limit.

## A third reading

A third model read the four faults that left `HiddenFaultsTest`: an invariant, `live`, `AG EF`, and an `AG` at the top level, each behind an urgent switch that an edit opens before the jam.
**Their removal is right, and the test is less strict by decision.** The jam is then not reachable and each holds as written, which is sentence 5. None is vacuous, needs `fair`, or has a wait to cut.
`ForestalledFaultsTest` kept the other half of their claim, that the fault is new while it can be reached, for three of them. It now has `AG EF` too.
