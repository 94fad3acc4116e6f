# A module with a new `anytime` was not named as changed

Case `reuse-changed-module-not-named`, found by a tester (a model).

- **How it showed:** `reuse.changed` was empty.
- **Cause:** `ModuleHashes` left out `anytime`, and the sense of a test on an input.
- **Fix:** It hashes both. Other modules keep their hashes.
- **Test:** `WarmStoreTest.anytimeAndTheSenseOfAnInputChangeAModule`.
- **Cost:** A module with either is named once more on an existing store. A task does not tell whether a condition is negated by its reader or its source, so negating the source names the reader too.
- **Left:** So does rewiring to an inverted condition; `ModuleHashesTest` is expected to fail. To tell would need the written sense in the canonical task, and equal nets would then no longer share their results.
