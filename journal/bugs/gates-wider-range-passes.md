# A wider `range` of a controller passed

Found by a tester that is a model.

- **How it showed:** Widening or dropping a range was "nothing new", and `values_in_range` was called fixed.
- **Cause:** That invariant says only that a fault's place is empty. The options of an import were compared nowhere.
- **Fix:** `ControllerLimits` compares them for each instance: a variable's range may narrow, an input's may widen, a first range may have 256 values, and `application`, `trigger` and `anytime` may not try less. Two equal nets with other ranges are no longer the same model.
- **Test:** `SeededEditsTest`, `ControllersAloneTest`.
- **Cost:** The first range of a counter with over 256 values needs `--accept`.
- **Left:** `io` counts as an edit of the plant. It is stopped only where it takes an ECC's `never_stops` away.
