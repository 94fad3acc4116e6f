# Renamed and reordered variables passed with each other's ranges

Found by a tester that is a model, in the mended gate.

- **How it showed:** A and B became Y and X. The gate passed swapped ranges, and stopped the right ones.
- **Cause:** Renamed variables were paired by their order. Nothing tied a range to its variable's places.
- **Fix:** `SameModel` labels each variable's own places with its range. Renamed variables without places count as the same only if their ranges agree.
- **Test:** `ControllerRangesTest.aRangeMayNotMoveBetweenVariablesThatAreRenamedAndReordered`.
- **Cost:** Renaming several variables with different ranges at once needs `--accept` if they have no places, as in an unused controller.
- **Left:** Renamed inputs without places are still paired by order. The values that the controller tells apart show in its net.
