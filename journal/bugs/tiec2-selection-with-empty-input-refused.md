# A selection with an empty input was refused if its result was compared

Case `tiec2-selection-with-empty-input-refused`. Found by the tester `tiec2`, a model.

- **Showed:** `F_SEL(TRUE, empty, INT#7)` into an `F_GT` with `INT#5` exited 2. adad571d brought it in.
- **Cause:** The empty input became a SINT, and any two types were refused before an `ANY` pin.
- **Fix:** A SINT among the choices is allowed if each `ANY` destination is a comparison for which `FirstValues.computesAlike` holds. The refusal that is left names empty inputs.
- **Test:** `GenericPinsTest.aSelectionWithAnEmptyInputMayBeComparedWithAnInt`. Its `F_GT` had no WITH and so never read the wire; it now has one. The assertion is unchanged.
- **Cost:** Such a result is still refused before any other `ANY` pin, such as that of an `F_ADD`.
