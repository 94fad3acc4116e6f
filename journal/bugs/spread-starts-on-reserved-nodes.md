# Other work could make a lack of memory final

A lead from reading the scheduler, by a model. It was confirmed in the simulation, and has no case on a real cluster.

**Cause.** A spread run that needed its nodes' whole memory started on idle nodes, but nothing kept later spread runs off them. And a run was retried for having shared its nodes only once.

**Fix.** No spread run starts on the nodes of one that has run out of memory. It waits for its turn. Other tasks may still share a core there, so that short ones pass.
If one of them held over a sixteenth of a node's memory during what would be the last attempt, the run is tried again. That costs a sixth of its allowance, which a further checkpoint renews.

**Tests.** `noSpreadTaskStartsOnTheNodesOfOneThatNeedsTheirMemory` and `aLackOfMemoryBesideAnotherSearchIsNotFinal` in `LackOfMemoryTest`.

**Cost.** A spread task can wait a minute for those nodes, or ten behind its own owner's. On a busy cluster a task that fits nowhere can take five more attempts.

**Open.** The sixth crowded attempt without progress is final. Without a limit, a model that fits nowhere would hold a busy cluster for ever.
