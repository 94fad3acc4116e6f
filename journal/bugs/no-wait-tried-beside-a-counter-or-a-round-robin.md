# No wait was tried beside an unbounded counter or an arbiter that goes round

Found on two plants that models wrote from the manual.

- **How it showed:** Every `leads to` of both plants stayed open, even cycle times inside one station.
- **Cause:** The proof that time goes on waited for a bound on every place. It also split a skipping arbiter's guard into too many cases, depending on the order of its parts. And an urgent switch between two modes that look alike passed for a loop.
- **Fix:** [Chaining bounds on waits](../chaining-bounds-on-waits.md) has the three changes.
- **Tests:** `GrowingPlacesTest`, `TimeLockProofTest.aTurnGoesRoundForEverOnlyIfAllUsersCanBeSkippedAtOnce`, `ChainedBoundsTest.anUrgentSwitchBetweenModesThatLookAlikeCatchesNoWait`.
