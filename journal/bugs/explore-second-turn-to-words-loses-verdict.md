# A second turn to words ended in a lack of memory

Case `explore-second-turn-to-words-loses-verdict`. Found by a tester, which is a model.

**How it showed.** A model that sets count in 128 MB turned to words, back, to words again, and failed.

**Cause.** After the second turn only the disk was left, and it cannot split one marking.

**Fix.** If the disk has not helped a search that was in words, for lack of memory or of disk, it starts once more in memory, as sets that try no words.

**Test.** `LastTurnTest`.

**Cost.** A search that fits in no way fails one search later.

**What failed or was guessed wrongly.** I first turned back only if the search on disk was one of words. The case still failed: going to disk starts from the newest checkpoint, which was of sets, and those did not fit a slice. So the coordinator now remembers that it came from words, and also leaves the disk.

**Left.** An attempt that resumes after a fault does not know that an earlier one came from words.
