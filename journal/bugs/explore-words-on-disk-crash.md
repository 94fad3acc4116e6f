# Words on disk ended with an internal error if an event had many timed receivers

Case `explore-words-on-disk-crash`. Found by a tester, which is a model.

**How it showed.** `--method words --memory 3m` on a scan cycle with 20 timers: `ArrayIndexOutOfBoundsException`.

**Cause.** The census that splits a slice asks for the moves of a marking without its words. A step with over 16 cases is worked out only for the words at hand.

**Fix.** A source without words passes no guard, in `WordGraph`, so it holds for every caller.

**Test.** `WordShardsTest.aCensusNeedsNoWordsWhereAnEventHasManyTimedReceivers`.

**Cost.** The census does not see such steps, so it may split a slice less well. Counts do not depend on it.

**What failed or was guessed wrongly.** Letting every guard pass would list 2^20 steps.
