# Six more broken revisions passed behind old urgent switches

Cases `core7-wait-for-mode-exempt-through-relay`, `core7-wait-for-mode-exempt-by-other-wire`, `core7-property-of-modes-has-no-causes` and `core7-top-level-af-wait-cut-short`, found by a tester, a model, that tried [the fix before](breakgate6-seemingly-harmless-switches.md). An earlier tester, a model too, had seen two more without a case: a deadlock that moves into a mode that allows it, and a loop that takes no time.

- **How it showed:** `--against --new-only` exited 0, though each revision fails once nothing is urgent.
- **Cause:** The exemption of waits for modes compared instances, not wires. A property that read no place had no causes, and the guards of the switches on its paths were none. `AF` was not taken for a wait. The built-in rules were not watched at all.
- **Fix:** Every transition that reads a kept cause must stay as it is. Such a property has all instances as causes, and a top-level CTL formula watches the guards. `AF`, `A[p U q]` and `EG` wait. Deadlocks, standstills and time locks are [tried](../trial-of-urgency.md) too.
- **Test:** Eight further cases of `SeeminglyHarmlessSwitchesTest`, three of them now in `HiddenJamsTest`, which all failed before.
- **Cost:** More revisions are checked twice. The nights of seeds 1 and 2 have 28 and 22 unsure revisions of 100, as before.
