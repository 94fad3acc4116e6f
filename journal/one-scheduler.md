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

`MemoryRemedies` chooses every remedy beyond an attempt's own memory, from facts that `MemoryShortages` gathers. Three decisions were at first left elsewhere:

| Decision | Now |
|---|---|
| A chain goes to disk without asking for nodes | In the ladder. It costs a second attempt, which did not show: a chain of 4e6 states on three nodes of 8 MiB took 5.6 s for 6.1, in one run each. A chain that fills its memory before its first heartbeat is taken for an ordinary search. |
| How two methods share memory | They are [two runs](two-scheduled-runs.md), each with its ladder, and a composition's is shorter. The race only reads from those whether there is room for both. |
| A job asks again without its properties | Stays in `JobDriver`. It follows the ladder's end, and changes the question, which the leader cannot read. |

## A local check as a cluster of one node

| Option | Judgement |
|---|---|
| A real node in the same process | 6.5 s to be ready and 2.8 s for its first small check, where a local check took 2.3 s on the same busy machine |
| Leader and worker with sessions in memory, and jobs in the ledger | Not built. Models and results would be packed, and so limited to 12 MiB, and a night's models all read at once. |
| **`Scheduler` and `HeldWork`, joined by two queues** | Chosen. Jobs read their own models, the catalog is always empty, and `Packed` holds its value as it is. |

The commits before and after took turns, through the launcher, on a machine with a load of 50 to 120. Seconds are medians, on the clock and then of the processor.

| Check | Runs | Before | After |
|---|---|---|---|
| `pusher.tnces`, empty store | 15 | 1.35, 1.97 | 1.36, 1.98 |
| The same with `--json` | 15 | 1.26, 1.98 | 1.24, 1.99 |
| The same with `--no-reuse`, on one core | 15 | 1.01, 1.00 | 1.09, 1.06 |
| A transfer line of 1.3e9 states, 4 threads | 3 | 20.0, 61.8 | 19.3, 59.5 |
| A night of 100 revisions, 4 threads | 3 | 16.6, 51.3 | 16.0, 49.1 |
| One with properties | 3 | 89, 313 (at worst 109, 327) | 94, 335 (at worst 109, 350) |

All answers of both nights were equal. A small check loads about 430 more classes. Nothing was timed on 16 threads or on a quiet machine.

**Wrong guess: that the cluster's rules would do for one machine.** Reading them showed five that would not, and these go by `Fleet.local`:

- A cluster lets short tasks start beside one that has lacked memory, and gives that up after six tries. A local night under a small `--memory` could have lost verdicts. `SolitaryRuns` keeps the old rule.
- A search that is alone goes to disk in place. On a cluster it fails first.
- A lone task starts on all threads.
- A move costs 0.1 s, not 0.4.
- A failure is not waited out, a broken file gets three tries, and a full disk one.

**Wrong guess: that it would save the 1,030 lines which the review counted.** The runner's three classes and `SharedRuns` went, about 630 lines, and the event loop, the empty catalog and those rules took most of that back.
`LocalExplorer` stays, since it holds the locks by which a killed check resumes. The gain is that two runs for each task were then built once.

Holding the cluster to what local checks did showed two faults in it. An attempt that met a limit within half a second of its count never told its job the counts. And a job could fall back on the counts of a task that had ended in a defect.
