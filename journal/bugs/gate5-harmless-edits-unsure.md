# The gate was unsure of most edits of a line with modes

Found by a model, on a generated night. No release has it.

- **How it showed:** `--against --new-only` passed 9 of 100 revisions, where 0.5.0 passed 65.
- **Cause:** `Escapes` blamed every edit that can influence an old urgent switch between modes that ask different things.
- **Fix:** [A further check](../trial-of-urgency.md) settles that doubt. Now 58 pass.
- **Test:** `RetimingTest.aHarmlessEditOfATimerPassesBesideUrgentSwitches`, which was expected to fail. `HiddenBehindOldSwitchesTest` hides faults under each method, and `MorningTest` on a cluster.
- **A changed test:** `ObligationsTest.anOldUrgentSwitchMayNotGainACause` demanded "unsure" of a revision whose invariant could not break. It now demands that of one with a hidden fault, and a pass of the other.
- **Cost:** Such revisions take about 1.7 times the processor time.
- **Still open:** A harmless new mode with urgent switches can be unsure, as can an edit beside a claim that only urgency keeps. `RetimingTest` expects both to fail.
