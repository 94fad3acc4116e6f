# Long spread tasks held up further ones for ever

No case; the fixer of `history-large-task-starves`, a model, left it as a known issue. A node takes three spread tasks beyond its cores, and none ever gave way. One that needed its nodes' whole memory waited even for a single one.

**Fix.** After a minute's wait, `SpreadRuns.makeRoom` suspends a search that has run for a minute, or for ten unless its owner runs more spread tasks. The waiter is the next to start. Turns double, so a search that is slow to restore still gets further.

To admit more tasks on a node was dropped: they share its memory, and it would not help the task that needs all of it.

**Tests.** The three tests of `StarvationTest` on turns of spread tasks.

**Cost.** A checkpoint and a restore for each turn. A spread task still searches on exactly N nodes, but may resume on others.
