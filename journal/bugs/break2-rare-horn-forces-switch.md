# A new instance with a `rare` line and no inputs hides an endless retry

Case `break2-rare-horn-forces-switch`. Found by a tester, which is a model.

- **How it shows:** A gripper gains a retry that can fail for ever. Its mode also gains a horn, whose old module has a forced `rare` transition. No path may now stay in that mode, so an optional switch to manual work counts as certain, and a top-level `leads to` holds. `--new-only` exits 0 and lists only a grown value. 0.5.0 exits 3.
- **Control:** The retry alone exits 1.
- **Cause:** `NewAssumptions.bearsOnMore` accepts every line whose instance reads nothing of others. But such a line also rules out the paths that never take a switch.
- **Fix:** A line is accepted only if all that it reaches is unchanged, or no claim about paths is within that reach (`AssumptionReach`). A forced `rare` line reaches whole configurations and their switches.
- **Test:** `HiddenByAssumptionsTest.aNewRareHornMayNotForceASwitch`, and `aNewFairOperatorMayNotForceASwitch` for the same with `fair`.
- **Cost:** More harmless edits are unsure. See [the design](../obligations-of-a-revision.md#edits-that-take-paths-away).
