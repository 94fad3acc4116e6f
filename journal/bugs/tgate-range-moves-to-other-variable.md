# A range could move to another variable

Found by a tester that is a model, in the mended gate.

- **How it showed:** `range "A=0..9"` became `range "B=0..9"`, and the gate saw the same model.
- **Cause:** The test for a mere rename compared only the lists of numbers, of whichever variable and controller.
- **Fix:** A variable that keeps its name must keep its range, in each module and instance. Only those with new names are paired by order. `SameModel` also labels each controller's places with its ranges, so twins cannot swap them.
- **Test:** `ControllerRangesTest`, `SeededEditsTest`.
- **Cost:** A variable with a range that is renamed and also moved among other renamed ones needs `--accept`.
