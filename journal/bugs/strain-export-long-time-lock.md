# strain-export-long-time-lock

**Found by** the tester `strain`, a model. `export` to DOT of a time lock whose loop has 400,002 states ended with "the search is over" and no file. Shorter loops crawled.

**Cause.** `StateFindings` began a new `TimeLockSearch` for every state, and caught neither the end of its budget nor that of the searches for standstills and planned ends.

**Fix.** `TimeLockedStates` keeps one search, and remembers the states that follow a time lock, for as much work as the answer took. `TimeLockSearch` makes room for the
beginning of its newest way out, so a long instant that ends is not searched again from each state. A question that spends its budget marks its state `undecided NAME`,
and halves the work of later ones, down to that of a few states.

**Tests.** `StateFindingsTest`.

**Cost and what is left.** Each thread remembers up to 48 MB of states. A loop of 100,002 states is marked exactly. The case's loop is written whole, but all its states are
marked undecided; exact marks would need a search backwards over the whole graph. Very many long loops that the walk goes through side by side, or a long chain of
standstills beside a planned end, are still searched again and again. That costs time only.
