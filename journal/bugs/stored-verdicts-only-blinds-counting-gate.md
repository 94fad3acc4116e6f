# One gate with `--verdicts-only` made the counting ones unsure for a day

Found by a tester that is a model.

- **How it showed:** A gate without any limit gave OLD 2 s, and exited 3 in place of 1.
- **Cause:** `UndecidedOldModels` remembered any undecided OLD, under a key without the cause.
- **Fix:** The memory is deleted. See [the design](../the-gate-and-the-grown-language.md).
- **Test:** `UndecidedOldModelsTest` checks that nothing is stored under OLD's text. The case has the fault itself. The two tests of the memory went with it.
- **Cost:** Each command or job waits for an undecided OLD again.
