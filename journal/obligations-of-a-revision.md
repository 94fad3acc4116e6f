# What a revision must still check

**Problem.** For the third time, testers (models) passed broken revisions through `--against --new-only`. Three classes each listed by hand what matters,
and properties were compared as text. Whatever nobody had listed passed.

## The design

A model is its *plant*, the nets and switches, and all the rest. A revision may edit the plant. `Obligations` and `SameModel` take `ParsedModel` apart by record
patterns, so a new field does not compile until both say what it is. An obligation is a digest of a resolved claim in its configuration, with an *extent* that the
revision has to cover: bounds, the switches that a wait meets, or the transitions of a `live`. The same list holds a configuration to its base.

| Option | Why not, or why |
|---|---|
| Judge the old claims on the revised plant | Exact, but a third check of each revision, and a claim about a place that has gone cannot be judged. Not built. |
| Equal digests, and nothing else | Blames every new mode, since its switch ends a wait, and every new transition under `live`. Not built. |
| `SameModel` returns a renaming, and obligations are always compared under it | Among twins the renaming is arbitrary, and may differ between a base and its heir. So a pure rename could show a new gap. Not built: the nameless form has the obligations instead. |
| Flatten unused modules | Their parameters and inputs have no values. `ModuleSite` follows outputs through the text, and `ModuleGraph` tells a pure rename. |
| **Digests with extents** | Chosen |

## Unsure revisions

Each night has 300 revisions, with seed 1, all against yesterday's model.

| Night | | Pass | New | Unsure | Of those, checks less | Invalid |
|---|---|---|---|---|---|---|
| `--largest 1e5` | Before | 56 | 9 | 235 (78%) | 84 | 0 |
| | After | 56 | 9 | 235 (78%) | 92 | 0 |
| `--plant modes --largest 3.6e3` | Before | 155 | 79 | 58 (19%) | 58 | 8 |
| | After | 155 | 79 | 58 (19%) | 58 | 8 |

The other unsure ones edit a line with a known finding. Eight of them now also check less, so `--known-by-name` no longer passes them: they rename
and edit an instance under `live`. These nights add no modes, so they say nothing about the rules for those.

## What went wrong

- The first rule for `live` took "checks less" from 84 to 124. A detour from a place that starts marked can repeat, since switches restart it. A transition that
  can fire just when an old one can now counts as old.
- Comparing all modules around an edited one at full depth did not end on an unused module of 2^29 instances. Now only edited modules are entered.
- The seeded test first called a switch that restarts the press a way to hide its overflow. That mends the fault, and may pass.

## Edits that take paths away

The rules on `fair`, `rare` and urgent switches still listed harmful edits, and testers broke them twice. Now they list what is shown to be harmless.

- **A line** is accepted if all that it reaches is unchanged, or if no claim about paths is within that reach. `AssumptionReach` says how far that is.
- **An urgent switch** is accepted if it is old and all instances behind its guard are unchanged, if it restarts all that is wired to what is watched, or if the claim binds
  where it leads. Only the first will do for a CTL formula about more than single states.

The price is that an edit of anything wired to a `fair` or `rare` transition is unsure, if a claim about paths reads that part.
The first draft also blamed a later deadline of a `fair` transition, which `gate-unbounded-time-not-grown` expects to pass as a grown value. That deadline is left out of the digest.

Both rules were broken once more, and now rest on [one graph of influences](influences.md).

## What still passes

An edit of the plant under which the old claims truly hold, however odd: a new place that takes over the name of a watched one, or a transition that swallows a required event.
A new configuration that extends none is held only to its modules and to the top level.
