# Checks of the fixes for 0.6.0

All who fixed, tested and checked are models. Three testers worked on 0.5.0 and found 17 bugs. Further ones read the fixes and tried to break them. Their finds are the files `bugs/break*`, and several were regressions.

## Answers and speed

| Check | Code | Result |
|---|---|---|
| The 228 cases that finish | 3d8f515f | 218 passed. Four more passed later: two lacked `examples` beside the launcher, one was not yet fixed, and `history-large-task-starves` had met one 503 in its set-up on an overloaded machine, whose cause is unknown. |
| Models with known answers, against 0.5.0 | 15d644ab | All 59 are right. They took about a tenth more processor time, and three over 1.3 times as much, in one run on a loaded machine. Three runs each on an idle one gave those three 3% more: 36.7 processor seconds for 35.7. |
| The audit, seed 505, 75 early and 60 further faults | before the last fixes to retries, tokens and the gate | Every promise was kept: 980 jobs, 27,927 verdicts and 79 exports that succeeded. Seed 503 was not run, and the rules are not yet all as strict as in 0.4.0. |

Still showing are `operator-K7-sole-older-disk`, `operator-K12-one-dead-one-restart`, `stress-K9` and `reuse-response-ignores-kept-graph`.
`operator-rerun-leaves-dead-file` and `stress-K17` fail in their own set-up, as before. `history-restore-spins-forever` was not run.

Two generated nights of 40 revisions, `--plant modes` and `lines` with `--largest 1e6`, were checked locally on 16 threads and an empty store. The builds ran in turn on an idle machine, with equal answers.

| Code | Seconds | Processor seconds |
|---|---|---|
| 0.5.0 | 30.0, 29.6, 23.1 | 448, 450, 413 |
| 3d8f515f | 28.4, 31.1, 23.9 | 435, 449, 404 |

Not timed: a night on a cluster, a warm store, `--keep-graph`, `--against`, and the restart of a large catalog.

## Changed tests

Testers who had not written the changes read each changed test against 0.5.0. Most are as strict or stricter. These were not:

| Test | Judgement | What followed |
|---|---|---|
| `ReleasedPassesTest` | Covered less | Mended |
| `JobFacts` | One unreadable record also excuses that job's intact endings | Narrowed once, and still slightly weaker |
| `KeptPlacesTest`, `TracingMemoryTest` | A known issue's bound was loosened, and another's test removed | Both are back, as expected failures |
| `TokenLedgerTest` | A token that an unaware copy made after the revocation survives a merge | Stays: `ops1-merge-ends-new-token` demands it |
| `OtherReleaseTest` | It accepts a listed copy, as an operator now must | It should still assert which rows need that |
| `CrashingNodesTest` | Work that ends its nodes without a sign may now cost one member | Stays, as the cost of failing no job for faults |
| `LackOfMemoryTest` | A task whose links never work no longer ends | The same |
| `RequirementsTest` | It demands the verdict, not that the task is computed again | Stays: a slow first check keeps its graph |
| `ConclusionTest`, `LauncherTest` | A missing graph is a notice, not a failure. An output path that is not UTF-8 is refused, not written. | Stay |

Nobody has yet tried to break the gate's last rules, on `fair`, `rare` and urgent switches. Their share of unsure revisions is not measured.

## Leads

None has a case.

- The gate compares a `fair` or `anytime rare` line only within its configuration, so it may miss an edit to the kept state that the line starts from.
- `submit` prints no id until its last model has room, so an interrupt may hide durable jobs. With the cluster down, each batch may wait out its own timeout.
- An export overwrites a user's file in place of a listed table if that looks like a damaged table.
- `token revoke` logs a token that is given as only its 64 digits.
- A member that was paused past a job's time limit once never answered again. The kernel killed some process at about that time.
- From 12 nodes on, a catalog member that holds a checkpoint is not found at a new address.

Most of these have since been mended. [Later checks](later-checks-of-0.6.0.md) has the newer state.
