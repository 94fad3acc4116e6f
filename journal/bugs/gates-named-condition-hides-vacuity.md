# A named condition hid a trigger that never comes

Found by a tester that is a model.

- **How it showed:** `AG cooled` passed the gate and `deny vacuous_property`, where the same formula written out did not.
- **Cause:** A condition's `implies` was parsed as `not p or q`, so the property had no premise.
- **Fix:** The parsed `or` remembers that it was an implication, and a property gets it back as one.
- **Test:** `PropertyEasingsTest.aNamedConditionHidesNoTrigger`.
- **Cost:** Such a property can now warn, or fail under `deny vacuous_property`.
