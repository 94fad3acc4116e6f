# An empty input made a value from outside a SINT

Case `tiec2-empty-input-narrows-outside-value`. Found by the tester `tiec2`, a model.

- **Showed:** 100 + 100 + an empty input was -56, if the 100 came from an `ANY_NUM` input of the top block. adad571d brought it in.
- **Cause:** The second spreading of types carried the empty pin's SINT back to the input from outside.
- **Fix:** `GenericTypes` leaves such an input open, with all that carries its value, before the empty pins get their types.
- **Test:** `GenericPinsTest.anEmptyInputDoesNotMakeAValueFromOutsideASint`.
- **Cost:** None known.
