# Harmless edits of a controller without a plant were stopped

Found by the model that mended the gate.

- **How it showed:** Another timer value "changed the unit", and a new input was a new cycle in no time.
- **Cause:** Such a model's unit follows from its timers, and its environment takes no time by definition. Neither is the user's text.
- **Fix:** Neither is compared for it.
- **Test:** `ControllersAloneTest`. `BlockNamesTest.onlyAFurtherEvent...` asserted the stop of a new input. It now asserts the same with a plant, where such a cycle can hide a fault.
