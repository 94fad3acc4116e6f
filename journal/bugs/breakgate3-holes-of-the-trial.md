# The check without urgency could be blind, or endless

Found by a tester that is a model, in 84c16fed. No release has that check.

| Case | Cause | Fix |
|---|---|---|
| `breakgate3-second-urgent-switch-blinds-trial` | A harmless switch stayed urgent, and still stopped time | No switch out of that mode stays urgent |
| `breakgate3-time-lock-blinds-trial` | A loop without delay stopped time instead | Nothing is cleared unless `no_time_lock` and `fair_path_exists` hold, even where the model allows them |
| `breakgate3-exempt-wait-hides-alarm` | A wait for a mode was exempt since its sensor was gone, though the press that it watched was kept | All that can influence the trigger must be gone |
| `breakgate3-slower-press-outlasts-shift`, which 6f0eb7c1 has too | An edit that put the fault off, and could not influence the switch, started no check | An edit that can influence what the claim reads starts one too |
| `breakgate3-large-mode-lifts-trial-limit` | The limit on states followed the whole model, so a large mode let a tiny one run for hours | It follows the modes in doubt, and the time is limited too |

In the first four a revision with a hidden fault exited 0.

**Tests.** In `HiddenBehindOldSwitchesTest`: `nothingElseMayStopTimeInTheFurtherCheck` and `aWaitForAModeCountsIfWhatItsTriggerWatchesIsKept`, which failed before, `aSlowerPressMayNotPutItsFaultOffUntilTheShiftIsOver` and `aModelThatOnlyUrgencyBoundsIsUnsure`. No test reaches the limit on time.

**Cost.** 58 of a generated night's 100 revisions pass, where 60 did.
