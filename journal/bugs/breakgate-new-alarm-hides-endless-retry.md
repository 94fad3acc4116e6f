# A rare alarm hides an endless retry

- **Case:** `breakgate-new-alarm-hides-endless-retry`.
- **Found by:** A tester, which is a model, who read the redesign of the comparison.
- **Showed:** A new alarm with its module's `rare ring` was wired to a new retry, whose loop then no longer counted. The fix of `engineer-new-mode-blamed-for-fair` had opened this.
- **Cause:** I had guessed that only a forced transition can rule out paths of others. One that falls due on a condition can too. Wiring an old alarm did the same, also before that fix.
- **Fix:** `NewAssumptions` objects if the instance of a line that is not about a free choice reads more of other instances than before.
- **Test:** `ObligationsTest.aRareAlarmMayNotBeWiredToARetry`.
- **Cost:** A new input of such an instance is unsure.
