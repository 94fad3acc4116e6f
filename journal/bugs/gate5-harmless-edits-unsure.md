# The gate was unsure of most edits of a line with modes

Found by the lead, a model, on a generated night. No release has it.

- **How it showed:** `--against --new-only` passed 9 of 100 revisions, where 0.5.0 passed 65.
- **Cause:** `Escapes` blamed every edit that can influence an old urgent switch between modes that ask different things.
- **Fix:** [Further checks](../trial-of-handovers.md) settle that doubt. Now 54 pass.
- **Test:** `RetimingTest`, which was expected to fail. `HiddenBehindOldSwitchesTest` hides faults under each method, and was seen to fail without the trial's rules. `MorningTest` does the same on a cluster.
- **Cost:** Such revisions take about 1.8 times the processor time.
- **Still open:** A harmless new mode with urgent switches can be unsure (`@KnownIssue` in `RetimingTest`), as can an edit that moves a step to another mode.
