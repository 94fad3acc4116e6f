# One graph of influences

**Problem.** For the fourth time, testers (models) passed broken revisions through `--against --new-only`. Each rule had its own walk for "what does this depend on", and each left out some kind of edge.

## The design

`Influences` has one graph of the whole flat model. Its nodes are the instances of each configuration, the switches, and each configuration's time and entry.
One method lists all edges, and one all that can be edited. A rule names what it looks at, and compares the digest of that *cone*.

| Rule | Looks at |
|---|---|
| `Escapes`, `WaitRoutes` | The instances that a guard reads. This now also goes for switches that carry a wait, and for top-level properties. |
| `fair` and `rare` (`ClaimCones`) | What a claim reads, the time, and the switches that it follows |
| A forced `rare` (`AssumptionReach.groupOf`) | Whole configurations |

Two things are shown to be harmless, so that a new mode can still pass: a switch at which nothing waits, and plain switches that hand all that a claim watches to modes where it is the same.

## Unsure revisions

Each night has 100 revisions, with seed 1, all against yesterday's model.

| Night | Build | Pass | New | Unsure | Of those, checks less |
|---|---|---|---|---|---|
| `--largest 1e4` | a1a7b0c7 | 23 | 13 | 64 | 9 |
| | Before (28c8376e) | 23 | 13 | 64 | 9 |
| | After | 23 | 13 | 64 | 9 |
| `--plant modes --largest 3.6e3` | a1a7b0c7 | 65 | 14 | 21 | 21 |
| | Before (28c8376e) | 20 | 14 | 66 | 66 |
| | After | 9 | 14 | 77 | 77 |

**The gate now passes little on the second plant.** Its modes have invariants of their own, and urgent switches keep the whole line among them. So nearly every instance can influence when such a mode is left,
and the text cannot tell that from the testers' revisions. The earlier rule on urgent switches cost 45 passes, and this one 11 more. To win them back, the behaviour of both models would have to be compared. That [came later](trial-of-urgency.md).
Neither plant has a `fair` or `rare` line, so these nights say nothing about that rule.

**Tried and left out.** One rule excused urgent switches if only intervals differed, and both checks had the same configurations, `never_fires` and `vacuous_property`. It passed 33 of that night, and all cases.
But a timer that moves a step into a mode that asks less would pass too, and no tester had tried it. `Share.neverFired` for each configuration would be better evidence, if results held it.

## What went wrong

- A shortcut skipped the rule on lines if the old model used none, though a line can come with an unused module. The tester's case showed that, and the seeded test did not.
- The first draft called a `keep all` switch harmless to a top-level `AF`, for which endless switching is a path.
- It also built a cone for each claim, which takes quadratic memory if many wired instances each have one.

## What is not an edge

- Instances that share only time. One can stop the other's clocks only by a time lock, which is a finding of its own.
- Whether a configuration is entered at all. Another rule asks that it still is.
- A top-level property was [at first](bugs/gate5-property-of-modes-left-behind.md) not guarded in a configuration in which it reads no place or step.

The work grows with the square of the number of modes that urgent switches with `keep` join.
