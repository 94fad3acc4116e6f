# An `anytime` button made the likely cause false

Case `daily-button-makes-likely-cause-false`. Found by a tester that is a model.

- **How it showed:** A failed `live` blamed a healthy belt, and an urgent switch that the model does not have.
- **Cause:** `Jam` took a state's first 64 edges and then dropped those that never fall due. In milliseconds all 64 were the button, so the line seemed to have ended.
- **Fix:** It asks the interpreter only for steps that a transition which falls due starts. `WidestRanges` and `PathsIntoSets` also take the first edges, but there a button only costs a hint or a guess.
- **Test:** `JamTest.aButtonThatCanBePressedInEachMillisecondDoesNotMakeHealthyPartsLookJammed`.
