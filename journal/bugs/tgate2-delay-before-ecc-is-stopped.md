# A delay before a block's only event was stopped

Found by a tester that is a model. The fix of `tgate-new-input-hides-stopped-ecc` had caused it.

- **How it showed:** Adding or removing a debounce gave "never_stops is met only by reactions to further events".
- **Cause:** `StoppedCharts` names a move by the controller's cause, which changed from the event to the timer.
- **Fix:** A timer that only old causes start counts as old. So do the starters of an old timer that no longer moves the ECC, unless it started itself. Counting each reaction that brings the ECC an old input was rejected: a free-running clock wired to that input would hide a jam.
- **Test:** `ControllersAloneTest.aDelayMayComeBeforeABlock`, which also sees an `E_CYCLE` stopped.
- **Left:** A chain of several new delays may still need `--accept`.

**This fix was undone, and the bug is open.** A tester, who is a model, showed that it passed a jam. OLD is `Idle -GO-> Run -DONE-> Idle`, with DONE from an `E_DELAY` that TEST also starts. The revision has `Run -TEST-> Run` in place of the DONE transition.
The fix took a timer that no longer moves the ECC for a removed delay. A next try should inherit a timer's starters only if the timer is gone, and only those that now take a transition that its expiry took.
