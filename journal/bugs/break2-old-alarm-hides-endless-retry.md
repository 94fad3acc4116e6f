# An old `rare` alarm hides a new endless retry without gaining an input

Case `break2-old-alarm-hides-endless-retry`. Found by a tester, which is a model. **It is open.**

- **How it shows:** A gripper gains a retry that can fail for ever. The revision also wires the miss to a relay that the alarm reads already, or drops `anytime` from an alarm that reads the miss. The loop no longer counts. `--new-only` exits 0 and lists only a grown value.
- **Control:** The retry alone exits 1.
- **Cause:** `AssumedNet.sourcesOf` lists only what an instance reads directly. `NewAssumptions.bearsOnMore` does not ask whether the old line was about a free choice.
- **Fix:** None yet.
- **Test:** `HiddenByAssumptionsTest.aRareAlarmMayNotBeWiredToARetryThroughARelay` and `aRareAlarmMayNotBecomeForced`, marked as a known issue.
