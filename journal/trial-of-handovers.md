# Further checks behind old urgent switches

**Problem.** The [graph of influences](influences.md) made the gate unsure of any edit that can influence an unchanged urgent switch between modes that ask different things.
On a plant of one line in many modes that is nearly every edit. The lead (a model) measured 9 passes in 100, where 0.5.0 had 65.

## What the gate promises

Any edit changes which states a mode has, and the gate does not promise that a mode lasts as long as before. It promises that a fault is not *moved* out of a claim's sight.
In the testers' finds the fault still happened, but after the switch. After an ordinary edit of a timer it happens nowhere. The texts cannot tell these apart, but a check can.

## The design

If the texts leave only that doubt about an obligation, `HandoverTrial` checks each model once more. It clears the obligation if all of these hold:

1. The claim, restated for each mode to which the switches lead (`ProbeWriter`), holds in the revision, unless it fails in the old model. An invariant is split into its parts.
2. Where it cannot be restated, since that mode lacks what it reads, the nets that are handed over are unchanged.
3. Each wired transition that fired in the claim's sight still does, and none newly fires only out of it. This is all that guards a claim which the next mode breaks on purpose.

The old model goes first, so that the revision is not asked what has always failed, and needs no traces.
The further checks are ordinary checks within the job. So all methods and the store answer them, and no format changed.
Their transitions have names for each configuration, so that the usual `never_fires` warning tells what fires where.

**Not chosen.** To carry `Share.neverFired` in results needs no further check. But a bin that overflows, or two stations that collide, may need no new transition, and a shorter mode would hide that.
This was reasoned, not built. The first traps of `HiddenBehindOldSwitchesTest` are of that kind. The chosen design adds code, and removes no rule.

## Shares

Each night has 100 revisions, all against yesterday's model. Only the first night was looked at while the rules were written.

| Night | Seed | Build | Pass | New | Unsure |
|---|---|---|---|---|---|
| `--plant modes --largest 3.6e3` | 1 | 0.5.0 | 65 | 14 | 21 |
| | | 6f0eb7c1 | 9 | 14 | 77 |
| | | After | 54 | 14 | 32 |
| The same, with 2 invalid | 2 | 0.5.0 | 65 | 15 | 18 |
| | | 6f0eb7c1 | 12 | 15 | 71 |
| | | After | 54 | 15 | 29 |
| `--largest 1e4` | 1 | 6f0eb7c1, and after | 23 | 13 | 64 |
| | 2 | 6f0eb7c1, and after | 34 | 10 | 56 |

Three nodes gave the same comparisons as a local check for the first 49 revisions of the first night.

Of the 11 passes that this night still lacks, 5 add a mode with urgent switches, 5 break rule 3, and 1 breaks rule 2. They are probably harmless.

On the plant of many lines, 55 of the 64 are unsure only because they edit a line with a known finding, which most generated lines have on purpose.
Many change just a timer. That is the manual's rule, since an edit can give a known finding a second cause, and `--known-by-name` drops it. The other 9 change or delete a claim.

## Cost

A revision that would otherwise be unsure is checked a second time, with other claims. These are single runs on shared cores, from an empty store.

| Plant of modes | Processor time before | After |
|---|---|---|
| The 100 revisions of seed 1 | 94 s | 171 s |
| 3 edits of a timer, with 1.3 million states | 29 s | 48 s |

A result's `work` does not count the further checks.

## Limits

- If the next mode has always broken a claim, a new cause of that there passes, provided that it needs no new step and the claim loses none.
- An urgent switch that ends a local wait, or cuts the paths of a local CTL formula, is still judged by the texts alone. So is a new one.

## What went wrong

The first draft let a top-level property watch every mode in which it reads nothing. A property of one station then bound the mode that bypasses that station, and only 44 passed.
