# `submit` held all its models in the heap

No case. A lead of a tester, which was a model.

- **How it showed:** Of 80 different models of 30 MB, 20 failed with "out of memory" in a heap of 1 GB. 80 equal ones passed.
- **Cause:** A model's compressed files are kept until it is read for its receipt, and that waited until all models had been compressed.
- **Fix:** Main files of at most 128 MiB, and a twelfth of the heap, are under way at once.
- **Test:** `LargeSubmissionTest.theSubmittedModelsNeedNotFitIntoTheHeapAtOnce`.
- **Cost:** Very large models use fewer cores. A night under that size is sent as before.
- **Left:** Imports are not counted. `check --cluster` has no such limit, since it needs each model for its report, and must not hold later jobs back for earlier ones.
  `LargeSubmissionTest.aCheckThatWaitsForItsClusterDoesNotFillTheHeapWithModels` is a known issue.
