# Large models in short files held up other owners' small jobs

Case `strain-short-text-of-large-model-holds-up-short-jobs`. Found by a tester that is a model.

- **How it showed:** A job of 24 states waited 43 to over 90 s to be read, behind 16 revisions of 3 kB with 160 modes each.
- **Cause:** A model counted as small by the bytes of its files, which said little once there were loops and modes. So the night ran on the threads that are kept for small models.
- **Fix:** A short text is first read on trial, which ends at 50,000 elements. What does not fit goes to the threads for large models. The leader still seats jobs by their bytes, which is the open `strain-night-of-large-revisions-stalls-node`.
- **Test:** `JobThreadsTest.largeModelsInShortTextsLeaveTheThreadsOfSmallOnesFree`.
- **Cost:** A small model is read twice.
