# Parentheses around a place change a property

- **Case:** `breakgate-same-property-blamed`.
- **Found by:** A tester, which is a model, who read the redesign of the comparison.
- **Showed:** Writing `done` for `(done)` was unsure.
- **Cause:** The spelling kept them even where no step has that name.
- **Fix:** `withoutIdleBrackets` drops them for all three kinds of property. Turning a module's bound into a parameter stays unsure, since a new instance could pass another.
- **Test:** `ObligationsTest.parenthesesAroundAPlaceMeanNothing`.
- **Cost:** None.
