# One full disk made every gate unsure for a day

Found by a tester that is a model.

- **How it showed:** With room again, OLD got 2 s and its remembered failure stood.
- **Cause:** `UndecidedOldModels` remembered any undecided OLD, under a key without the cause.
- **Fix:** The memory is deleted. See [the design](../the-gate-and-the-grown-language.md).
- **Test:** `UndecidedOldModelsTest` checks that nothing is stored under OLD's text. The case has the fault itself. The two tests of the memory went with it.
- **Cost:** Each command or job waits for an undecided OLD again.
