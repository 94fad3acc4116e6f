# An old `rare` alarm hides a new endless retry without gaining an input

Case `break2-old-alarm-hides-endless-retry`. Found by a tester, which is a model.

- **How it shows:** A gripper gains a retry that can fail for ever. The revision also wires the miss to a relay that the alarm reads already, or drops `anytime` from an alarm that reads the miss. The loop no longer counts. `--new-only` exits 0 and lists only a grown value.
- **Control:** The retry alone exits 1.
- **Cause:** `AssumedNet.sourcesOf` lists only what an instance reads directly. `NewAssumptions.bearsOnMore` does not ask whether the old line was about a free choice.
- **Fix:** All that is wired to a line's instance, through any others, must keep its places and transitions (`AssumptionReach`, `Wiring`). That covers guards, intervals, parameters and `anytime`.
- **Test:** `HiddenByAssumptionsTest.aRareAlarmMayNotBeWiredToARetryThroughARelay`, `aRareAlarmMayNotBecomeForced` and `aRareChoiceMayNotBeDrawnIntoARetry`.
- **Cost:** More harmless edits are unsure. See [the design](../obligations-of-a-revision.md#edits-that-take-paths-away).
