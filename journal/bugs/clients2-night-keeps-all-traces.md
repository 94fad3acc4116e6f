# A local night kept every result

Case `clients2-night-keeps-all-traces`. Found by a tester, which is a model.

- **How it showed:** After some dozens of models with long traces the heap was full, and the check did nothing but collect garbage.
- **Cause:** The progress line held each result for one number. Results also waited in the heap behind a slow model, the old model or a slow reader, and JUnit cases until the end. Four jobs a thread were open, whatever the heap. Comparisons ran one a core, whatever `--threads`.
- **Fix:** A result is put into words on the thread that delivers it, and let go. The words wait in a `Spool`, which goes to a compressed temporary file past a 32nd of the heap. The JUnit file is written a model at a time. `OpenModels` admits a further model only while those that are not yet reported weigh less than a quarter of the heap. Comparisons run within that, on at most `--threads`. Every command now has the `HeapWatch`.
- **Test:** `LongNightTest.aLocalCheckKeepsNoResult`, seen to fail before; `OpenModelsTest`.
- **Cost:** A small heap has fewer models open at once. Those that have ended keep their seats until the old model has its result. With `--against`, the old model is now `local-1`.
- **What failed or was set aside:** A window of models in the order given would bound the heap too, but one slow model would leave the cores idle. A few hundred bytes a model still stay until the end. If the temporary file cannot be written, the words stay in the heap.
