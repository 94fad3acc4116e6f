# `bench --save` lost an answer, and then replaced it

Case `clients-bench-replaces-answer`, found by the tester `clients`, which is a model.

- **It showed:** A differing answer exited 0.
- **Cause:** An answer was glued to a last line without a line feed, and only a line's first value was read.
- **Fix:** A missing line feed is added, and the file is read as a sequence of values, so files that were glued before are read whole.
- **Test:** `SavedAnswersTest`.
- **Cost:** None.
