# What the design review said could go

The review of 0.4.0 listed about 11,000 lines to delete or merge. This is what became of each row.

| Row | Outcome | Why |
|---|---|---|
| Online recovery of the catalog | Replaced | Copies are now [merged](catalog-founding.md). `Fences`, `Loan`, `Handover` and `DiskCheck` are gone. |
| Module tables for untimed lines (`states.encoding.part`) | **Stays** | It was to go if a spread line stayed within 1.3 times its time. One of 9.7e7 states on four one-thread nodes takes 3.8 to 5.8 s with them and 42 to 46 s without, in four runs each. |
| The local scheduler and `SharedRuns` | Gone | See [one scheduler](one-scheduler.md). `LocalExplorer` stays for its locks. |
| Three counts of failures | One `FailureBudget` | `CrashAttribution` stays, since it weighs a pattern and not a count. |
| Refinements of the allocator | **Stay** | See below. |
| `EarlierCommands`, `ReleasedResults`, `MistakenRecovery`, `FormerMembers` | Gone | An earlier command gets a refusal. What is left reads stored data: `OutdatedPasses`, `EarlierLabels`, and one record of former members. |
| `SpreadRuns` | Gone | `--spread` is a demand. |
| Composition's searches for paths, state by state | `BestFirstSearch` stays | The witness search was [slower on eleven of twelve nets](seeking-traps.md), and cannot seek a set of states. |
| `Stage`, `StageReuse`, `Restoration`, `KeptStates` | **Stay** | They were to go once each configuration is a task. Those that `keep` joins are still one task, so stages are their only reuse: 5.2 s for 9.2 after [an edit downstream](kept-graphs.md). |
| The export's own search | Gone | It reads [parts](graph-in-parts.md). |
| Follow-ups and samples | In part | `DroppedClaims` and `TimeLockSample` went when searches backwards came to work on disk. `OpenFaults` [stays](judging-on-disk.md) for planned ends and cycles in no time. |
| Layered and breadth-first paths | In part | `LayeredPaths` went with them. `BreadthFirstPaths` serves untimed tasks, which have no search backwards. |
| `Preloading` | **Stays** | A small check with `--json` takes 1.31 s with it and 1.52 s without, and at least 1.09 and 1.24 s, in 15 runs each on a busy machine. That is a seventh of what users wait for most often, for 60 lines. |

## The allocator's refinements

The review read that four rules gain 3 to 7% each, with 3% of noise. Each rule was switched off in the simulated nights on 400 nodes. These are mean seconds.

| Switched off | Seeds | Transfer lines | Pallet loops | Loops that gain more | Short of memory | Underrated giant |
|---|---|---|---|---|---|---|
| Nothing | 201 to 206 | 38.3 | 199 | 131 | 290 | 110 |
| a. A move is charged for repeated work | | 39.3 | 204 | 132 | 290 | 110 |
| b. Groups grow by half at least, not a quarter | | 39.4 | 199 | 131 | 292 | 110 |
| c. A group that would double moves sooner | | 40.0 | 222 | 169 | 328 | 110 |
| d. Doubling on idle cores needs less gain | | 42.0 | 243 | 129 | 290 | 110 |
| e. Cores pass between groups only at an imbalance of 4 | | 39.5 | 205 | 135 | 298 | 105 |
| f. Waiting is measured | | 40.0 | 219 | 129 | 292 | 112 |
| g. A wide search is taken to be long | | 35.2 | 214 | 136 | 282 | 122 |
| h. Critical tasks start first | | 38.3 | 199 | 131 | 289 | 110 |
| Nothing | 211 to 222 | 38.4 | 209 | 137 | 289 | 109 |
| a and b | | 40.2 | 216 | 138 | 288 | 110 |
| a, b and e | | 41.9 | 224 | 143 | 299 | 108 |

The guess was that a, b and e could go, since each is within the noise. But their gains add up: on other seeds, timed nights take 4 to 9% longer without all three. They are about a dozen lines, so they stay.
Rule h matters only with more tasks than cores: a night on one node of 32 takes 138 s with it and 144 s without.

## Looking for dead and double code

| Search | Found |
|---|---|
| Calls in the bytecode, followed from every `main` and from what the libraries call | No dead class but one interface, 6 methods that nothing called, and about 20 short ones that only tests did. Those with few callers went. |
| Fields that are never read, and arguments that are always the same constant | Three fields, and no dead branch |
| Literal copies, and methods that make like sequences of calls | A few short ones. The longest are the kernels for unions and intersections, which were left apart as hot loops. |
| Reading the first sentence of each class of 30 lines or more | Which places may be marked together was worked out twice, and is now `PlaceConcurrency` alone. A job's progress was summed twice. |

All that came to under 400 lines. The guess had been thousands. The source is large through the number of its ideas, so a much smaller one needs fewer promises.

## A second look, at 148,500 lines

| Search | Found |
|---|---|
| The same scan of the bytecode | No dead class. Five members that only tests called and one that nobody read went. Short forms with many callers in tests stay, such as `LocalChecker`'s. |
| Work done twice | A task's profile, for the forecast and again for the record |
| Literal copies | The same few short ones |
| Journal entries with no gain beyond noise | Nearly all were of designs that were never kept. `FewValues` went. Stored module spaces stay for the interface. Lending of words stays, since it is meant for uneven machines, where it was never timed. |

That is about 100 lines. `Planner` and `JobDriver` each gave one job to a class of its own, which took as many again.
