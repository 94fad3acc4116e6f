# One way to schedule, to retry and to find memory

The design review found a second scheduler for `--spread`, another for local checks, three counts of failures, and five places that answer a lack of memory.

## `--spread` as a demand

`SpreadRuns` had an order, turns and a rule against starving of its own. The allocator now gives the turns, and `SpreadPlacement` only chooses nodes. That is 136 lines less, and an ordinary task that needs the memory of a spread task's
nodes now gets its turn. The simulated clusters' 137 tests chose the design:

| Tried | Result |
|---|---|
| Equal least and most cores, as the review proposed | Nine cases failed. A spread task waited 15 s beside any backlog, and could wait for ever behind one composition. |
| It asks for one core until it starts | Five failed. The allocator knows a pool of cores, not nodes, so two tasks that needed the largest node both got it. |
| The same, and none starts on a node whose memory another needs, or that has four | A suspended one needed only one core to come back, which invites a turn every 3 s. |
| **Only a first attempt asks for one core** | All pass, with one test's times changed to the allocator's turns. But eight jobs on four real nodes took 24 to 27 s for 17 to 18: the fifth waited until all of the first four had ended. |
| **And a shared core counts once for each spread task** | 23 s for 23, on a busier machine |

The price: a task that is spread over most of a cluster is now suspended for other owners' tasks, as any group of that size is.

## Failures and memory

`FailureBudget` holds the costs for tasks on a cluster, local tasks and drivers. Each kind alone is given up after as many failures as before. Mixed kinds of a driver now add up.
`CrashAttribution` stays apart: it weighs the pattern of lost nodes, and a count cannot tell a poisonous job from a flapping machine.

`MemoryRemedies` is the ladder for both the leader and a local check. Three decisions stay where their facts are. `SpillPolicy` goes to disk in place when it is allowed to, or the search is a chain.
`MethodRace` shares one attempt's memory between the methods. `JobDriver` asks again without properties once the ladder has ended.

## A local check as a cluster of one node

Not done. A real node of its own takes 6.5 s to be ready and 2.8 s for its first small check, where a local check took 2.3 s on the same busy machine. A leader and a worker without catalog and links were not tried.
They would need a ledger in memory, and the locks by which a killed check resumes, in place of the 470 lines of `cluster.local`'s runner. The two now share the allocator, the history of a run, the budget,
the remedies and the assembling of answers.
