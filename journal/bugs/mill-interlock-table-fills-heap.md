# An invariant with a table of interlocks fills the Java heap

Found by the tester `mill`, which is a model. Release 22f48e5 has it too.

**How it showed.** A model had 40 valves and one invariant of 300 forbidden combinations. A local check ran into an `OutOfMemoryError` and overran its time limit.
On a cluster, two of three members ended with a full heap.

**Cause.** A composition fills a formula in level by level, and keeps each rest. Each was a deep copy, of some 100 KB here, and was charged as 256 bytes.
It also counted as a few units of work, so a cancel or the time limit was seen late.

**Fix.** A rest shares all parts that did not change (`PartialFormulas`). `FormulaFilters` charges the bytes of the others, and the work of the pass over the formula.
So the composition reaches `--memory`, and exploration goes on. Guards use the same filters. Kept graphs had [the same mistake](mill-kept-graph-interlocks-fill-heap.md).

**Tests.** `InterlockTablesTest`. On separate processes, a table over 4,194,304 states got its verdict as an invariant, a guard, an urgent guard, a property and a query,
and as an invariant on three nodes.

**Cost.** Composition has not become better at such a table. The tester's model has 2^40 states, too many to explore, so it still runs until its time limit, and then reports the violation.
