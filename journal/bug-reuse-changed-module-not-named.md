# A module with a new `anytime` was not named as changed

Case `reuse-changed-module-not-named`, found by a tester (a model).

- **How it showed:** `reuse.changed` was empty.
- **Cause:** `ModuleHashes` left out `anytime`, and the sense of a test on an input.
- **Fix:** It hashes both. Other modules keep their hashes.
- **Test:** `WarmStoreTest.anytimeAndTheSenseOfAnInputChangeAModule`.
- **Cost:** A module with either is named once more on an existing store. A task does not tell whether a condition is negated by its reader or its source, so negating the source names the reader too.
