# stress-K9: findings without a trace

**Found by** models: K9 was known, and the tester `stress` made its five cases real.

| Case | Cause | Now |
|---|---|---|
| `disk`: an untimed task that fits only on disk or on several nodes | The last search, breadth first, held all visited states | Fixed |
| `memory`: a timed task in too little memory | The same, for clock sets | Fixed |
| `kept`: a kept graph gives no path | The task was computed again, and met the same limit. A graph whose own search had lacked a path was not computed again at all. | Fixed |
| `timelock`: the interpreter cannot confirm the end | The path was dropped | Already fixed: `Witnesses.verify` takes the engine's word for such an end |
| `steps`: over 250,000 steps | The limit of a result | Open |

**Fix.** Both breadth-first searches forget their visited states when memory runs out, recall the latest third so that they do not spread backwards, and drop
the waiting states that a pass over their log shows to be old. `BreadthFirstPaths` marks those (`Repeats`). `LayeredPaths` drops all its tables (`LayerTables`), since an
operation on diagrams that ran out of memory leaves them unusable, and repeats its turn from the log. Paths stay shortest. `Rereading` bounds the passes, because their cost
is quadratic and the verdict waits. `Planner` now always computes a task again if the kept graph gives no path.

**Wrong guess.** The log named a set's layout by its number in the tables, which new tables do not know. The case then ended in an internal error, which its `run` counts as a pass
of `memory`. Layouts are now written in full.

**Tests.** `FrugalPathsTest.statesThatExceedTheMemoryManyTimesCostNoPath` and `forgettingAtAnyMomentLeavesThePathsRightAndShortest` (also run on 5,000 seeds).
`GraphReuseTest.pathsThatTheKeptSearchLackedAreSoughtInEveryWay` replaces `aSearchThatLackedPathsIsNotRepeatedInAnyMemory`, which demanded the loss of the trace.

**Cost.** Only where the guided and the backward search have failed: the verdict now waits for the trace, on one thread, for up to tens of times as long as that search took to fill
the memory. The timed search writes a file for each layer.

**`steps`: one attempt was coded, and failed.** Long traces repeat few steps. So equal moves and entries were made one object, at four bytes a repeat, the limit on steps was dropped, and only
distinct entries paid for their names. The JSON stayed as documented. On the case's counter, with one thread, `--memory 512m` and a heap of 768 MB, on a busy machine:

| Steps | With the limit | With the attempt |
|---|---|---|
| 250,001 | 3 s, no trace | 6 s, a result of 6.5 MB, which replays |
| 2,000,000 | 5 s, no trace | 29 s, 52 MB, which replays in 11 s |
| 8,000,000 | 13 s, no trace | No verdict after 100 s, still tracing |

It passes the case, but only moves the limit, to where it costs the verdict's time instead of a trace. To hold a trace is the smaller part: the searches keep a log entry for each step and walk it back on one thread,
the trace is replayed whole, and the documented `trace` has 26 bytes or more a step. Each task with a deep planned end would pay that too, though it has no finding. It was not landed, and not tried on a cluster.
A real fix needs a trace that is found, checked and written as a stream, apart from the result, which is a new format. Writing repeated steps once breaks the programs that read `trace`.
`LongTracesTest.aFindingHasItsTraceHoweverLong` shows the bug, and is expected to fail.

**A second attempt: no limit in a local check**, which has no catalog. With the limits lifted, on one thread of a busy machine:

| Steps | `--memory` | With the limit | Without |
|---|---|---|---|
| 250,001 | 512m | 3 s | 5 s, a result of 6.5 MB |
| 1,000,000 | 512m | 5 s, 0.3 GB resident | 11 s, 1.0 GB, a result of 26 MB |
| 2,500,000 | 512m | | 54 s, 1.0 GB |
| 6,008,001, the two counters of `stress-K14` | 2g | 11 s, 0.6 GB | 64 s, 2.7 GB, a result of 174 MB |

It was not landed. A trace is on the heap, charged to no memory, so several models side by side could fill it, and `replay` reads no more than 256 MiB. So a limit stays. One that follows `--memory` would by default hold a verdict
up for minutes, and make a local result differ from a cluster's. Storing runs of steps was not coded: it shrinks only the catalog's copy, while the search, the replay and the documented JSON still go step by step.

Paths to planned ends and urgent exits no longer take a finding's room: see `bugs/paths-that-no-result-needs.md`.

**Also left.** A goal behind more states than the bound on passes allows, and a kept graph in a memory in which the task cannot be counted again.
