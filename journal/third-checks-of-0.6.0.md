# Third checks of the fixes for 0.6.0

These follow the [later checks](later-checks-of-0.6.0.md), which ended at 6f0eb7c1. All who fixed, tested and checked are models.
Four testers found 11 bugs in that commit, one of them twice, and no wrong count or verdict. Five more read the fixes, and found 19. Nobody has tried to break the fixes of those 19, but for the first five in the gate.

## Answers and speed

| Check | Code | Result |
|---|---|---|
| The audit, seed 505, `--faults 60` | 6f0eb7c1 | Every promise was kept. 37 restarts were held to the last checkpoint. |
| The audit, seed 503 | 97468734 | The same, with 39 such restarts. The large revision now has its trace. |
| The audit, seed 505 again, on an overloaded machine | dd11db8c | **Five breaches.** Of 74 restarts, five began from nothing, though their tasks had been answered. Seed 503 had two. We first took that for the loss of first checkpoints, but [answers were lost](bugs/audit-answered-task-starts-over.md). |
| A tester's own record of 1,340 jobs of 19 or 40 configurations, under 67 rounds of faults | 6f0eb7c1 | No lost job or wrong answer. Kept graphs were reported missing, which is fixed. |
| The 228 cases that finish | 28569912 | 224 passed. `stress-K9` showed, two broke in their own set-up as before, and one showed [a new bug](bugs/backup-drill-bars-original.md). With its fix, 225 passed at 41ff6a87. |

Two generated nights of 40 revisions, `--plant modes` and `lines` with `--largest 1e6 --seed 7`, were checked in turn on an idle machine, with equal counts and verdicts. The figures are seconds.

| Code | Empty store, 16 threads | The same again | Four nodes of 4 threads | The modes with `--against` |
|---|---|---|---|---|
| 0.5.0 | 7.5, 6.7, 7.0 | 3.5, 3.3, 3.4 | 8.6, 8.9, 8.3 | 6.8, 6.5, 6.6 |
| 41ff6a87 | 6.6, 7.4, 6.2 | 3.8, 4.1, 3.5 | 8.9, 9.7, 8.5 | 12.3, 26.0, 11.6 |

The [further check](trial-of-urgency.md) nearly doubles a comparison. Why one run took 26 s is not known. Not timed: `--keep-graph`, judging with `--spread`, and the cost of a fault.

## Promises and tests that ask less

| What | Why |
|---|---|
| A search for traces may take more nodes than `--spread` | Otherwise the finding has no trace |
| Other owners' searches may pause for a job that has filled the heap | Otherwise a job that fits alone fails |
| A process without threads exits after five minutes | Its jobs used to fail instead |
| `ThreadShortageTest` refuses threads for 10 s, where a removed test simulated 60 s. It is skipped without `cc`, and its heap was raised to 1 GB. | It uses real processes |
| `UnknownPastTest` now demands that an early release's recovered catalog waits if its connection file is old | That is the very input of another cluster's folder |
| Tests in `TokensTest` and `LocalClusterTest` that put a whole data folder back now start as after a restart of the machine | Otherwise the member rightly waits |

No second person has checked the changes to `UnknownPastTest`, `LocalClusterTest`, `HeapTrialsTest`, `ThreadShortageTest`, `TestGroup.promptAdmin` and the message that `TokensTest` expects of a lost cluster.

## Not landed

Three fixes to the engines were written, and not tested enough: smaller tables for each configuration, linear memory for a long composed wait, and later properties after the limit on disk.
The second makes the property fit that `JudgingMemoryTest` needs to lack memory.

## Leads

- A merge deleted a member's current copy during a founding, and a second founding followed. No loss was seen.
- With an `fsync` of 2 s on all members, foundings repeated for 150 s without a leader.
- Starting 0.5.0 on an upgraded catalog crashes, and all tokens have ended afterwards.
- A node of 256 MB that got only every twelfth thread once ran out of memory.
- By reading: a follower's note may lack the last commit. A job that is open at a merge, and is then cancelled, hides the other copy's complete result. The gate's further check seeks traces that nobody sees.
