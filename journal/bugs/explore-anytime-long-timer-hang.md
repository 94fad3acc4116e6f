# An `anytime` step beside a long timer hung the coordinator

Case `explore-anytime-long-timer-hang`. Found by the tester `explore`, a model.

- **Showed:** "no progress for 120 s" for an oven whose door may open at any time during an hour in milliseconds.
- **Cause:** The scout's `RandomWalk` built the `anytime` step for each moment of the wait, only to drop it.
- **Fix:** The walk has `Stepper` leave those starters out, and otherwise takes a long wait at its bounds. A net of over 20,000 places and transitions is not scouted, since a leg
  would hold up the coordinator.
- **Test:** `RandomWalkTest`.
- **Cost:** Nets of that size are not searched by stretches.
