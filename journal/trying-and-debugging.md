# Trying a model, and reading its failures

## The problem

A model that tried release 0.6.0 as a new user, on the factory line, could not step through it, ask about one station, or try a range of delays without a script.
One dropped part gave seven findings and 184 lines, and only 13 of the trace's 126 steps touched the sorter.

All figures are single runs on two threads of a machine with a load of 30 to 60, on `examples/factory/main.tnces` with `--verdicts-only`.

## simulate

- The interpreter takes every move, also those that the walker draws, so a saved run replays by construction. 20,000 random steps of the factory take 4 s with start-up.
- Steps change only at the bounds of windows, so the list has one row for each step and stretch of moments, whatever the unit. A test holds it to all edges of random models.
- A run that shows nothing has the `kind` `run`, in a record of its own. A fourth kind of counterexample would have reached every switch over findings.
- A user may take a switch at any moment. If that is later than any edge, a run that ends in a finding is saved as a run, since `replay` holds a deadlock's trace to edges.
- Properties over time are not judged. The walks' watches could do it, but need a board; that is the next step.

## --only

It takes requirements away, and never nets or switches. Cutting the model down to a configuration would be faster for a count, but a kept instance brings its state from other modes, and
a standstill depends on where switches lead. So the verdicts would be those of another model.

| Attempt | What happened |
|---|---|
| Waive the other deadlocks by `allow deadlock` | Wrong, by reasoning: they become planned ends, which excuse a standstill in the selected mode. `FindingRules.isPlannedEnd` now tells the two apart. |
| Drop the other invariants from the model | **A wrong guess.** The whole factory was decided in 21 s, but `--only sorter` left `sorts` undecided at 60 s: the proofs use proved invariants as lemmas. |
| Keep them, marked as not judged. The count sees `true` in their place. | `--only sorter` takes 10 s, `--only 'oven[1]'` 22 s and `--only LowAir` 22 s. So it saves little where the selection needs the whole line's proof. |

Generated models were checked whole and under several names each, a third of them with `--verdicts-only`. The findings and values were those of the whole check, less what the result says it left out.
The one addition is `fair_path_exists`, which stays whole wherever a selected property has fairness.

Names add up rather than intersect, so that a misunderstanding checks more. `NAME in CONFIGURATION` gives the intersection. A name that selects nothing is refused, since its check would pass.

## --set with several values

Each value is an ordinary job, so the store, the scheduler and the cluster need nothing new, and share what they share between revisions. Nothing is solved for a parameter.
Seven values of `LEAD` with `--only nothing_falls` take 11 s. A comparison refuses several values, since a command checks its old model once.

## Reports

A full causal slice was not tried: in a line, the part that falls off the belt has come through every station, so it would keep nearly all steps. The report keeps those steps of the slice
that belong to the stations which the finding names.

| With `LEAD=1900ms` | Steps | Shown |
|---|---|---|
| `sorter.nothing_falls` | 111 | 3 |
| `sorts` | 108 | 6 |
| A deadlock whose likely causes are three stations | 258 | The last 40 of 132 |

The slice follows tokens and not time, so for the dropped part it folds the ejector that fired too early. `replay --instance sorter --chart` shows that race at a glance.

A finding is named below another's trace if its own trace passes through that fault. At first any trace that began with another's counted. The tutorial's test showed the mistake: a `live`
that fails two steps before a deadlock then hid the deadlock's better explanation. A property now explains only properties.

That report had 749 lines, most of them one row and one message for each property and mode. Past 60 properties, the modes of one property now share a row: the clean factory has 15.

## What a second model found

It did not write this code, and tried to make a part pass for the whole.

| Tried | Outcome |
|---|---|
| 221 generated models under five names each, and then whole on the same store | The findings were those of a fresh whole check, less what was left out. |
| The proofs alone, without the walks that would refute an invariant first | None of 779 false invariants that were left out was proved, nor was any other false one. |
| 600 random scripts of `simulate`, saved, replayed and loaded | All replayed, and loaded to the same state. |
| The web page and `status` | **Wrong.** They counted a part as "ok", and the page called a deadlock that was left out a planned end. Such a job now has a standing and a mark of its own. |
| `export --job` of a part | **Wrong.** It matched the result's rows to configurations by position, though some were left out. It now checks the whole model first. |
| A sweep over the number of parts, down to 0 | The row said "ok" with the best times, since its trigger never came. A row that passes now names its kinds of warning. |

## What was checked by eye

The diagrams were laid out by Graphviz, a chart was drawn by Chromium, and the grammar was run by `vscode-textmate` on a few lines. The extension was not loaded into VS Code itself.
