# The wider trial missed three jams, and doubted every edit of a batch

Cases `break7-jam-of-the-other-kind`, `break7-new-mode-takes-jam-to-planned-end`, `break7-planned-end-unsure-of-every-edit` and `break7-allowed-zero-time-cycle-skips-trial`, found by a tester, a model, that tried [the fix before](core7-more-ways-round-the-trial.md). The developer, a model too, built the like case for a claim in a new mode.

- **How it showed:** A jam passed if it was a standstill in one mode and a deadlock in the next, or if it lay in a new mode. So did a broken claim in a new mode. A batch with an urgent planned end was unsure after any edit, which was a regression.
- **Cause:** Each rule was tried only against its own allowance, and only in modes of the old model. The rules watched all instances, and any `zero_time_cycle`, however old.
- **Fix:** Either allowance puts both rules in doubt, but only if anything can still happen in that mode, and only for what the switch keeps. Only a new `zero_time_cycle` counts. `Weakenings.doubtNewSites` has old claims tried in each further mode whose urgent switches keep anything.
- **Test:** `HiddenJamsTest`, and `SeeminglyHarmlessSwitchesTest.aNewModeEndsBeforeItsFaultShows`.
- **Open:** A new loop that takes no time is not tried if the mode allows that warning, or had it before. The result cannot tell that the loop is new, and to try every such mode was the regression. `HiddenJamsTest.soDoesOneWhoseWarningIsAllowed` shows it.
