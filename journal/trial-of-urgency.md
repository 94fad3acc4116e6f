# A further check without urgency

**Problem.** The [graph of influences](influences.md) made the gate unsure of any edit that can influence an unchanged urgent switch between modes that ask different things.
On a plant of one line in many modes that is nearly every edit. The texts cannot tell an ordinary edit of a timer from one that moves a fault behind the switch. A check can.
All who built and tested these designs are models.

## First design: restate the claim where the switch leads

6fb1b23a and 48193021 checked both models once more. Each claim had to hold in the modes behind the switch too, unless the old model broke it there, and no step could move out of its sight.
Within 20 minutes a tester passed broken revisions through it in five ways, which are the cases `breakgate2-*`:

- A plain switch after the urgent one
- A wait that two modes split between them
- A claim with a part that the next mode cannot read
- A restated claim without its `fair` line
- A pause mode that breaks a `live` on purpose

The last is a flaw of the design: a mode usually lacks a claim because it would break it. So it was replaced.

## Second design: let the switch wait

Each of those cases, like the earlier ones, had the same control: without `urgent`, the check finds the fault. `UrgencyTrial` makes that control the rule.
It reads the revision again with no urgent switch out of a mode in doubt, and checks it. That graph has every path of the real one, and those that the switches cut short. A claim that still holds has missed nothing.
Nothing is restated, the old model is not checked again, and nothing is excused because the old model fails it. It has about 350 lines fewer than the first design.

One kind of claim must fail such a check: a top-level wait for a mode, such as `door.ajar leads to in Suspended within 0`, asks for the urgency itself. The generated plant has five.
Such a wait is exempt, unless the switch takes an instance that can influence its trigger to a mode in which the trigger is not read.

The check stops at about 16 times the states of the largest mode in doubt, or a million, and after ten minutes plus 16 times the revision's time, since only urgency may bound the model. The revision is then unsure.
A second tester found [five holes](bugs/breakgate3-holes-of-the-trial.md) in its first form, and a third [seven ways round it](bugs/breakgate6-seemingly-harmless-switches.md).

**Not built.** To carry `Share.neverFired` in results needs no further check. But a bin that overflows may need no new transition, and a shorter mode would hide that.

## Shares

Each night has 100 revisions, all against yesterday's model. Only seed 1 was looked at while the rules were written.

| Night | Seed | Build | Pass | New | Unsure |
|---|---|---|---|---|---|
| `--plant modes --largest 3.6e3` | 1 | 0.5.0 | 65 | 14 | 21 |
| | | 6f0eb7c1 | 9 | 14 | 77 |
| | | First design | 54 | 14 | 32 |
| | | Second design | 58 | 14 | 28 |
| The same, with 2 invalid | 2 | 0.5.0 | 65 | 15 | 18 |
| | | 6f0eb7c1 | 12 | 15 | 71 |
| | | First design | 54 | 15 | 29 |
| | | Second design | 61 | 15 | 22 |
| `--largest 1e4` | 1 | 0.5.0, 6f0eb7c1 and the first design | 23 | 13 | 64 |

On the plant of many lines, 55 of the 64 are unsure only because they edit a line with a known finding, which most generated lines have on purpose.
That is the manual's rule, and `--known-by-name` drops it. The other 9 change or delete a claim.

## Cost

A revision that would otherwise be unsure is checked a second time, with fewer claims and more states. A result's `work` does not count that.
The 100 revisions of seed 1 took 160 processor seconds from an empty store, and 94 before. These are single runs on shared cores.

## Limits

- If only an urgent switch keeps a claim true, each edit that can influence that switch is still unsure.
- A new mode whose urgent switch leads out of a claim's sight is unsure by the texts alone. Its other urgent switches are [tried](bugs/break7-gaps-and-cost-of-the-wider-trial.md).
