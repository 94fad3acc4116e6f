# Later checks of the fixes for 0.6.0

These follow the [first checks](checks-of-0.6.0.md), which ended at 6e52bd64. All who fixed, tested and checked are models.
Three testers found 13 bugs in that commit. Five more read the fixes, and found 19. Nobody has tried to break the fixes of those 19, or the gate's graph of influences.

## Answers and speed

| Check | Code | Result |
|---|---|---|
| Models with known answers, against 0.5.0 | After the first fixes to the engines | All 59 are right, in equal processor time. |
| The audit with its stricter rules, seed 503, 135 faults | 6e52bd64 with two more lines of log | One breach. A revision of 86 million states, which takes one machine 356 s, had not ended 4 minutes after the last fault. Such revisions had been left out before, and now get their local work on top. 41 restarts were held to the last checkpoint. |
| The same audit again | Before the last 20 fixes | One breach. That revision ended with the right counts, but without its trace, for which two nodes of 600 MB had no room. 59 restarts were held to the last checkpoint. Seed 505 was not run. |
| The 228 cases that finish, on an overloaded machine | ca509972 | 220 passed. Besides the six of the first checks, `one-token-wide-net-is-slow` took 14 s for 10, and `clients-others-option-stops-checkpoints` showed a second cause, which is now fixed. |
| The README, tutorial, backup, restore and upgrade, followed by a new user | 8e95d19c | No command failed. Of twelve gaps, six are mended. The systemd steps were only read. |

Two generated nights of 40 revisions, `--plant modes` and `lines` with `--largest 1e6 --seed 7`, were checked in turn on an idle machine, with equal answers. The figures are seconds.

| Code | Empty store, 16 threads | The same again | Four nodes of 4 threads |
|---|---|---|---|
| 0.5.0 | 14.3, 14.9, 12.3 | 3.5, 3.4, 3.5 | 8.1, 13.1, 8.1 |
| 8e95d19c | 13.9, 13.4, 14.2 | 3.5, 3.5, 3.5 | 8.0, 9.3, 11.7 |

Not timed: `--against`, `--keep-graph`, `submit`, the cost of a fault, and the later changes to the commands' heap.

## Tests that ask less

| Test | Judgement | What followed |
|---|---|---|
| `LeftoverImporterTest`, `MergeHistoryTest` | One submission's ending could end another | That fix is undone, and the tests are strict again |
| `SpilledShardsTest` | An endless search need only reach a nearly spent limit on disk | Stays: the guess that ended it also ended finite models |
| `SilentHoldersTest` | A stricter demand on an easier workload. Work is still repeated while the holders are silent. | The old test is back in `RecoveryTest`, as a known issue |
| `LackOfMemoryTest.aTaskOutlastsAnyNumberOfLargeNeighbours` | Nothing asserts that a shortage is injected | It demands the three that it has, and a longer task outlasts eight |
| `SimulatedAttempt` | It assumes that a checkpoint succeeds if two disks have room | Stays |
| `UnknownPastTest` | One expected failure became an easier pass and another expected failure | Stays |

`ManyClaimsTest`, `ParquetExportTest` and `ClusterRunnerTest` changed after these checks.

## Leads

- A member that is paused just after it has looked at the connection, or is behind a proxy, may make a job of an upload that was given up.
- Verdicts so far are judged again if the leader and the job's driver are lost together.
- After a change of secret, each member keeps a `merged-*` copy that `status` does not list.

Six further leads have since been mended. The [third checks](third-checks-of-0.6.0.md) follow.
