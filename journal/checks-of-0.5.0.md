# The checks of 0.5.0

Two passes, run by a model that had not written the code. The first was on 0bf5e892, on six cores that were always overloaded, so its times are long. The second was on the frozen code.

## One wrong answer

`scripts/compare-with-oracle` ended two of 5,000 new models, seeds 7020151 and 7050050, with "the trace of a property does not replay". I first took it for a fault of composition's traces, since that run found it. Exploration failed alike.

A local `leads to` is often proved on the few modules that it reads. They bound the time from above, and one real wait that takes as long makes the bound exact. The search for that wait took any edge that kept the bound,
also a switch that *ends* the wait. The replay caught that where the property failed. Where it held, nothing did: a model of 12 lines got the `value` 5 in place of 0, by both methods.
A bound is never too low, so no broken model passed. No release had local properties.

c30626b9 keeps the search to the moves that carry a wait. `RandomPropertiesTest` has the small model, which failed before. Its 400 random seeds had not found the fault.

## First pass

| Check | Seeds or size | Outcome |
|---|---|---|
| `MethodAgreementTest -Dreachline.seeds=200000` | Core language: 200,000 | No disagreement. It took about 55 minutes, and 80 to 95 of processor time. I then stopped the class, which could not end before the freeze, and read the outcome from Maven's heap. |
| The same comparison, in its two other languages | 2 × 26,500 each, from 5,000 and 105,000 | No disagreement |
| `compare-with-oracle` with `auto`, `compose`, `explore`, `words` and `--no-reuse` | 1,000 each, from 7,010,000 in steps of 10,000 | **2 failed**, as above. Composition declined 24. |
| The same after the fix, on 15f6625e, with `compose` and `auto` | 4,000 each, from 7,060,000 | All agree. Composition declined 128. |
| `RandomPropertiesTest`; `ExchangedClaimsTest`; `SearchTeamTest`; `TeamSimulationTest` | 400; 150; 1,500; 300 | Pass |
| `ComposedSetsTest`, `ClaimJudgeTest`; `StrandedStatesTest`, `FrugalPathsTest`, `FutureBoundTest` | 1,000; 3,000 | Pass |
| `GraphReuseTest`; `WordShardsTest`; `PartClaimsTest`, `KeptStartTest` | 1,000; 3,000; 300, all from 100,000 | Pass |
| `BuiltInPropertiesTest`, `OpenFaultsTest`, `TimeLockSearchTest`, `SmallLimitsTest`, `SetGraphTest`, `LostEventsTest`, `RequirementWarningsTest` | 1,500 from 100,000 | Pass |
| `StoredVerdictsTest`, `AssembledRunTest`, `RandomRevisionsTest`; `SharedVerdictsTest` | 200 | Pass |
| `SimulationTest` | 3,000 from 100,000 | **3 of its 14 cases failed**, on three seeds: see below. A first run had met my own limit of 15 minutes. |
| `FaultSimulationTest`, both kinds | 200 to 3,199 | Pass |
| `TortureTest`, `ChangingMembersTortureTest`; `CatalogHistoryTest` | 2 rounds; 8 histories, from 7,001 | Pass |
| Random properties on 87 generated lines: one thread, five threads and composition, 40 s each | From 770,000 | No two verdicts differ. Composition had no count for 3, and lacked a verdict or a trace for 6. With more time 4 of those were whole, and 2 still left some undecided. The one that I looked into lacked memory. |
| Power cuts on loop devices, three members | Seed 1 | 0 wrong in 6 cuts and 1,021 jobs |
| The README's commands, from a clone and from the archive | | Pass, with equal verdicts and counts |
| 23 ways to save a model with all the new syntax | | 21 give the same result. Colour codes and an empty file get a clear message. |

### Upgrades

For each of db93b1b, 6543d02, 22f48e5 and ca673bfc, three node processes of that release stored 55 to 64 jobs: complete, stopped, failed, invalid, cancelled and one running. Where the release had them, they included
comparisons, properties, a query and kept graphs. I stopped the nodes, took a backup, and started the new release. All of this held:

- Every field of every result, list entry and source came back, also after a restart, and from the backup alone.
- Exactly the results that the changelog names were shown as undecided. Those of 0.4.0 that stand equal a fresh check.
- The running job ended with the right count. Timelines, `export --job` and `query --job` worked on old jobs.
- About 90 models and edits gave the answers of `--no-reuse`, on the cluster's old store and on an old local `--data`. So did a check that the release had left half done.
- 67 trace files of the releases replayed.

My first script called three of the upgrades wrong, since the running job was "undecided, by an earlier release". The logs showed that the old nodes had finished it while `cluster down` was starting. The script now signals them itself.

### Six cases that had not been run for this release

| Case | Outcome |
|---|---|
| `operator-K12-one-dead-one-restart`, `operator-K7-sole-older-disk`, `stress-K9` | Show, as at 0.4.0. Each has its row in the known issues. |
| `operator-rerun-leaves-dead-file`, `stress-K17` | Fail in their own set-up, as at 0.4.0 |
| `history-restore-spins-forever` | Met the runner's 20 minutes after 30 of its 60 kills. No restore had hung, and 10 counts were right. |

### FaultSimulationTest's four seeds

They pass on 0bf5e892, but any change of messages draws other jobs, so I went back to where they fail: ecddbf40 for 571 and 1082, and f1b543fd for 1088 and 1440. With no limit, all jobs end.

| Seed | Cores | Ends after | Composing by tasks without reuse |
|---|---|---|---|
| 571 | 2 | 3,645 s | 5,276 s |
| 1082 | 4 | 3,641 s | 12,751 s |
| 1088 | 4 | 3,708 s | 12,467 s |
| 1440 | 1 | 3,940 s | 3,645 s |

The cause was the test's workload. It gave tasks without reuse up to 1,000 s of composing before their search, which the product never does. 6269cc05 had already ended that.

Seed 1440 also shows a weakness that costs only time. A search of 2 s was suspended, and got little further than restoring; composition then led for 103 s. A search's silence counts as its work, which is the likely cause. I left it.

### SimulationTest's three seeds

100148, 100161 and 100317 reported an attempt that ended for no cause, or memory that was not freed. In each, the test's simulated hour had run out while properties were judged, with up to 200 ms for each piece of work and 4 s for a message.
In a scratch copy without that limit, all four runs gave the right answer after 64 to 93 simulated minutes, and freed everything. The test is unchanged, so these seeds still fail it.

## Second pass

On ea5aebd0, all side by side on 22 cores, for 19 minutes.

| Check | Outcome |
|---|---|
| The comparison of `MethodAgreementTest`, called from 20 processes | No disagreement on **127,500 of the 200,000 seeds** in each of its three languages. Then the time was up. All would take about four hours of processor time. |
| `compare-with-oracle` with `compose`, `auto` and `--no-reuse`, 1,000 each from 8,010,000 | **1 failed**: see below. Composition declined 25. |
| Power cuts, seed 2 | 0 wrong in 9 cuts and 1,055 jobs |
| The four upgrades; the README's commands from a clone and the archive | Pass |
| `run-all` | 109 of 116 pass. Five of the six above are as before, and `history-restore-spins-forever` was stopped after 41 kills, with no hang. |

`one-token-wide-net-is-slow` is the seventh. Its count was right, but took 22 s at a load above 100, where it allows 10. Run once more by itself, it took 8 s.

### One lost verdict

Seed 8030367 ended with "the trace of a property does not replay", by both methods. Its `leads to` rightly failed, in a loop of urgent switches from which the response is out of reach. A task drops the fairness that it cannot meet,
and so builds the trace that suffices without fairness. The replay saw a `fair` in another task, and asked for more. It now goes by the fairness of the loop's own configuration.
To keep all fairness in every task would have changed their keys, and so cost reuse.

This fix came after the second pass. With it I ran `RandomPropertiesTest`, which has a small such model, the tests of replay, and 150 of the oracle's seeds from that one by both methods.

The oracle found both faults, in 3 of 16,000 models, and no other check found any. More of its seeds are the best use of further time.
