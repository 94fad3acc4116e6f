# With `--against`, a new name counts as checking less

A known issue, which a model listed. It has no case, and is open.

- **How it shows:** A revision only renames a place that a property names, an instance or a configuration. Its `weakened` says "property p is changed" or "nothing is checked any more in A", so it is `UNSURE`.
- **Cause:** Properties are compared by the names in them, and configurations are matched by name.
- **Fix:** None was tried. The answer errs on the safe side, and costs a review.
- **Tests:** `ComparisonTest.aNewNameForAPlaceInAPropertyChecksNoLess`, `aNewNameForAnInstanceChecksNoLess` and `aNewNameForAConfigurationChecksNoLess`, all expected to fail.
