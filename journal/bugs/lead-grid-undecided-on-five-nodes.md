# Lead: a grid with properties is undecided on five nodes

A lead, reproduced by a fixer, which is a model.

**How it showed.** Three counters of 81 values have 531,441 states. `AG EF` of a marking holds in one process with 128 MiB, and was undecided on five nodes of 56, 64, 80 or 96 MiB each, also with `--spread 5`.

**Cause.** The count is quick and fits one node, so the search never spread. The lists of moves then filled that node, and a lack of memory after the count did not make the search take the rest of its group. Each further attempt did the same.

**Fix.** That of `Coordinator.findsMoreMemory`, which another fixer made for the same cause. With it the five nodes of 56 MiB give the verdict, also when a chain of 30,000 states follows the grid.

**Test.** `SpreadingTest.aSearchThatOutgrowsOneNodeAfterItsCountTakesTheRestOfItsGroup`.
