# A delay before a block's only event was stopped

Found by a tester that is a model. The fix of `tgate-new-input-hides-stopped-ecc` had caused it.

- **How it showed:** Adding or removing a debounce gave "never_stops is met only by reactions to further events".
- **Cause:** `StoppedCharts` names a move by the controller's cause, which changed from the event to the timer.
- **Fix:** A timer that only old causes start counts as old. So do the starters of an old timer that no longer moves the ECC, unless it started itself. Counting each reaction that brings the ECC an old input was rejected: a free-running clock wired to that input would hide a jam.
- **Test:** `ControllersAloneTest.aDelayMayComeBeforeABlock`, which also sees an `E_CYCLE` stopped.
- **Left:** A chain of several new delays may still need `--accept`.
