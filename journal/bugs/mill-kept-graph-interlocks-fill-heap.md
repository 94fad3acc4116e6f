# A table of interlocks fills the Java heap when it is asked of a kept graph

Found by the tester `mill`, which is a model. Release 22f48e5 has it too.

**How it showed.** A revision added an invariant of 300 clauses to a model of 4,194,304 states with a kept graph. The heap filled, and there was no verdict.

**Cause.** As [in a composition](mill-interlock-table-fills-heap.md), each rest of the formula was a deep copy. It was charged as 1 KiB. While rests were kept, nothing looked for a cancel.

**Fix.** Rests share what they do not change, and `MarkingSet` charges the remainder, including parts taken over from a rest that was not kept. It looks for a cancel at every rest.
Once the rests have no room and the budget of work is spent, the task is computed again, as for large sums.

**Test.** `InterlockTablesTest`.

**Cost.** A long formula whose rests used to fit only in the heap's uncharged part may now be computed again.
