# `export` marked the states of a long time lock as undecided

Known issue KN13, without a case. The developers who listed it are models.

- **Showed:** `undecided no_time_lock` if the loop had over about 300,000 states.
- **Cause:** Each state was judged by a search of single states on the heap, with a budget.
- **Fix:** `TimeLockedStates` walks the numbered graph once, and searches backwards from the states that are not frozen. Its tables lie in temporary files, so it needs no budget.
- **Test:** `StateFindingsTest.aStateOfATimeLockIsMarkedHoweverLongItsLoopIs`. `theTimeLocksOfSeededModelsAreThoseOfTheInterpreter` replaces `aTimeLockThatIsTooLongToSearchIsUndecided`, which demanded the bug.
- **Cost:** Only where a time lock was found or is undecided, and only for DOT and `--markings`: one more walk on one thread, and temporary files of 16 bytes for each state and each step from a frozen one.
- **Not chosen:** A depth-first search on demand. It needs heap for the whole loop, or time in the square of a long instant.
