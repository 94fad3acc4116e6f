# A check of changed tests

A model that wrote none of the changes read every deleted or changed test from a2030551 to 8f124687. Where an assertion looked looser, it put the old one back and ran it.
It read new tests only where they stand in for old ones.

## Too loose, and restored

| Test | What had been given up | Now |
|---|---|---|
| `UnknownPastTest`, a foreign folder beside copies of 0.3.0 | A stall became "served in the end", under a name that still said "does not supersede" | **The strict test fails:** the foreign member takes over, and denies a job until the merge. The known issues had the row. The test is marked, and a second one holds that nothing is lost. |
| `UnknownPastTest`, which copy wins | The two copies no longer differed in any key's value, so a merge hid a wrong choice | They differ again. One row failed: a copy of this release outranks a longer one of an earlier release, as the rule of the latest founding says. That row reads a merged key, and a new one has two earlier copies. |
| `StarvationTest`, three tests of drivers' seats | Their text stayed, but their tiny job can now take an extra seat. So a known issue lost its mark and kept its row. | Each also runs with a large model. The known issue still shows, and is marked again. |
| `SimulationTest`, verdicts under faults | An eighth of the seeds got another workload | The old seeds, and a test of its own for the new workload |
| `LongResponses` | Odd seeds got another line, since the old one now stays in its cone and no longer reaches the search that the test names | Its author has put the old lines back, with a further claim that reaches that search |
| `RecoveryFenceTest`, disks that work again in the middle of a recovery | Dropped with the fences | `RecoveryRaceTest`: those members serve no more, and the recovery ends |
| `RecoveryDiskTest`, a tight disk on the member that holds all | Dropped | It stays a member |
| `RestoredCatalogTest`, `SecondCatalogTest`, `DiskFaultTest`, `OlderMembersTest` | A present write could be denied for a while, or take an older value. A new member could set a copy aside. | Asserted again where no founding excuses it |
| `GraphExportTest` | The larger random models, their equal text on any threads, and a count of states that differs from the check's | `NumberedGraphTest`, `TextExportTest`, `GraphLoaderTest` |

## As strict, or rightly changed

| Test | Judgement |
|---|---|
| The other changes to the catalog's tests, which [its entry](catalog-founding.md#tests-that-asserted-the-old-rule) lists | They held copies to be ranked, fenced or never set aside. After two catalogs meet, a key that both wrote has the value of the latest founding, so `OlderMembersTest` reads keys that only one wrote. |
| `CopySummaryTest`, `DamageTest`: only a known write holds a founding up | A founded group has no mark before its first write. The copy of an earlier release now has that release's label too. |
| `BusyDriversTest`, 80 owners | Stricter. Short jobs have extra seats, and the test needs all seats full. Its limits are the same. |
| `StarvationTest`, a task that needs every node | The same 25 s and assertions. A task that fails as a guest is first tried alone, so the test fails that attempt too. |
| `TracingMemoryTest`, two budgets | The same. Answers so far now come before all verdicts are in, and the budgets count from the first that has all, as they did. |
| `ComparisonTest`, twins | Twins that only swap names are the same flat model, which the design lets pass. Watching the other twin without a swap is a change, and is newly tested. The dropped row with a swap and a rename is back, as a pure rename. |
| `ComparisonTest`, the rest; `OwnPropertiesTest`, `EditsTest`, `PnmlTest` | By the comparison's two rules. Only pure renames went from unsure to clean. |
| `RandomPropertiesTest`, `PlainVerdicts` | Stricter: the expected verdicts come from the listed graph, and no longer from the product's judge. The replay still refuses a trace with a fault. |
| `ExportCommandTest`, `StateCodecTest`, the export's limit of 1e9 states | Ids follow the tokens, and are still exact. The codec and the limit are gone. |
| `ReleasedPassesTest`, `ReleasedJobsTest`, `MisreadJobsTest` | A pass under older rules is undecided, and an earlier command is refused. |
| `LocalExplorerTest` with little memory, the audit's nights | The same claims and models as before, through new switches |
| `MethodRaceTest`, `SimulatedNightTest`, the marks of known issues | Stricter |

## Known issues

Each marked test has its row. One had lost it, a configuration that counts as changed for a renamed place, and has it again. No row was found whose bug is gone; rows without a marked test were only read.

## What it teaches

A test can be loosened without a line of it changing. A new way round (an extra seat, a merge, a cone) lets it pass without reaching the code that it was written for. Only the test that asserted its coverage noticed.

## A second check, from 48aed045

Another model that wrote none of the changes read the tests that changed with words, teams, free owners and the new race of methods. Every restored test passes.

| Weaker | What had been given up | Now |
|---|---|---|
| `Simulation`, and so every test on it | Three seeds in seven could leave their rounds, the fixed seeds 0 and 1 among them, though rounds are the usual way. The runs on 72 nodes never could, since `seed % 49 == 48` fixes `seed % 7`. | Rounds are the default. A seed of `SimulationTest` that leaves them also runs in them, and the runs on 72 nodes may leave them. |
| `LongResponses` | Its trigger changed, so that no proof on modules spares the search | The old trigger runs under faults too |
| `CompositionAloneTest` | Only the policy's rule was still tested, and not that a forced composition ends, or its message | In `MethodRaceTest` |
| `SingleStateSearchTest`, a counter that outgrows its field | Deleted with its class, with no such test of words | In `WordShardsTest` |

| Test | Judgement |
|---|---|
| `StarvationTest`: 50 owners for 40 | Stricter. The known issue keeps its mark. |
| `StarvationTest`, turns of spread tasks | Stricter in all: the small task has 20 s for 700. The suspended one has 20 s for 1 to resume, since it now waits for its turn. |
| `DroppedClaimsTest`, `TracingMemoryTest`: less memory | As strict. They test a lack of memory, and the old amounts now suffice. |
| `OwnedSetsTest`: a fifth of the seeds on a team | As strict. It also passes with the old owners. |
| `FunnelTest`, `MethodAgreementTest`, `Compositions`, `ImperfectClusterTest`, the marks dropped from `LackOfMemoryTest` and `ComposerCostTest` | Stricter |
| `ThinSetsTest`, `TokensTest` | As strict. The first keeps its models, memory and answers. The second needs a job that does not end. |
| `MethodPolicyTest`, `MethodRaceTest`: 11 s for 6, 90 s for 9, a lead of 3 for 2.5 | These restate the policy's constants, and are still exact. The bounds on a race's whole cost are unchanged. The race now runs on a stand-in, so `ComposingThread` is tested only through whole checks. |
| Two tests of dropped compositions in `MethodPolicyTest`; the rest of `SingleStateSearchTest` | Obsolete with their code. `WordShardsTest` compares the same family of models. |

Of the stored formats, that of module spaces had gained `and` and `or` under its old version, and now has version 3. Results and stages keep theirs, since their keys hold the task's raised version.

## A third check, from 8bf217d9 to 00f5f5c4

Again a model that wrote none of the changes read every changed or deleted test.

**One loosened test hid a crash.** With its old limits, `LocalExplorerTest` ended in an internal error at 1.6 and 2 MB. Since e556f8ac, `StoreCursor` read pending sets ahead, and a census of bits collects between
two markings, which moves them. The cursor now only prefetches, and `ClockSetShardsTest` has a test that fails without that. What the second lookup costs a snapshot was not measured.

| Weaker | What had been given up | Now |
|---|---|---|
| `LocalExplorerTest`, too little memory | All limits from 1 to 6 MiB | Those up to 2 MiB are back. **The rest is still skipped:** at 4 MB the search had not ended after six minutes on a busy machine. A known issue, with no marked test, since that would assert a speed. |
| `FrugalPathsTest`, timed | The case of 1,000 KiB, and that all memory is given back | Both are back. **That case fails**, and is marked. With `--memory 1m`, 0.4.0 finds both traces and this build none. Shortest paths are not promised, and stay unasserted. |
| `TraceMemoryTest` | A simulated day for an hour; that a verdict stands without its path | The hour suffices. The marked test above asserts the count and the findings before it fails. |
| `SimulationTest`, coverage | 120 further seeds counted towards all 24 floors, though two were missed | They count only towards those two. The old seeds alone still move spilled shards in 71 runs, for a floor of 72. I accept the further seeds there: the floors are meant to be half of what is seen, this one was 72 of 83, and as many such runs as before must be right. |
| `SimulationTest`, verdicts when memory is short | Most seeds lost their old demand, and the floor fell from 9 runs to 1 | The old demands run too, and all must answer. Only 4 of those 75 now spill, so the floor of 9 is put on the new demands. |
| `DroppedClaimsTest` | Joined questions and an idle premise, in little memory | In `PropertiesOnDiskTest`. One `or` has a trace of 2 steps for 3, as 0.4.0 gives with ample memory. |
| `SharedRunsTest` | Nothing is shared without reuse or under a forced method | In `ClusterRunnerTest` |
| The old `MethodRaceTest` | A composition without its paths answers only if the search fails | In `RivalRunsTest` |
| `PartlyJudgedTest`, progress | The test itself put the names into the progress | `OneNodeClusterTest` has the scheduler do it |

| Weaker, and left so | Why |
|---|---|
| `ConclusionTest`, `TimeLocksTest` | Where even the disk fails, `EF`, `AG` and time locks are now undecided. Their fallbacks went [by design](judging-on-disk.md#what-went-and-what-stays). |
| `ComposingBudgetTest` | It tests the rule and message of a forced composition's end, but not that a poll applies them. That takes two real minutes. |
| `InterimAnswersTest` | It no longer asserts that no graph is kept, only that a second check reuses nothing. |

| As strict | Judgement |
|---|---|
| `FaultSimulationTest`, seed 2289 | The test was wrong. It gave a time to compose to tasks without reuse, which `Planner.raceTerms` never races. Limit, faults, seeds and assertions are the same, and so is the older test. Seeds 2280 to 2299 pass. |
| `OneNodeClusterTest`, `SpillPolicyTest`, the race's costs | They restate the cluster's rules exactly. The bounds on costs are unchanged. |
| `MarkingHandoverTest`, `ComposerCostTest`, `FenceWatch`, the renames | The same assertions |
| `StrandedStatesTest`, `CountRetracerTest`, `OwnedSetsTest` | Stricter |
| Paused searches, lent memory, forgetting in timed paths | Obsolete with their code |

## A fourth check, from 0bf5e892 to ea5aebd0

Again a model that wrote none of the changes read the changed tests. It held the audit's relaxed rules against the manual as it was before the runs.

| Relaxed after a breach | Judgement |
|---|---|
| `replay` may exit 3 with "Every entry is an edge" | The old rule was wrong: the manual already allowed that. The four such traces that I looked at are `EF` and `AG EF` queries on 1.2e6 states. **But the excuse also reached `AuditTest`**, whose models are small. That test again demands that every claim is confirmed. `scripts/audit` only counts the others, at any size. |
| A trace of `leads to` may switch later than its edge | The old rule was wrong. The manual of 0.4.0 already lets `leads to` take a switch at each of its moments. Only the words on traces were added with the rule. The moment must still be one that the state can reach, and other traces get no such leave. |
| A command may be refused since the catalog's disks are full | The old rule was wrong: promise 5 allows a refusal. Each of the eight in the run of seed 503 came within 0.8 s of the same refusal by the API. Neither rule asks whether a disk was really full. The two exports that gave up are still breaches, rightly. |

| Other changes to the audit | Judgement |
|---|---|
| A third of the early faults now come before the long searches | **Weaker, and not on the authors' list:** 34 for 50 hit groups that are being resized. The default is now 75, which gives 50 again. No run has used it yet. |
| Two nights of 30 revisions with up to 100,000 states, for one of 60 with 200,000 | Smaller, not on the list, and left so. They now have properties, and random models beside them. The long searches keep their sizes. |
| Large revisions that take one machine over a minute are left out | Weaker, not on the list, and left so, since a job has only four minutes. Seed 502 was left with no large revision with a finding, and 503 with one. The audit does not say so. |
| The jobs of `query` and `export` may share a name | Right, since they choose their names. Every job that was judged before still is. A doubled job of those commands would go unseen. |
| `invalid` passes where the local check says so | Right, and a doctored record shows that it fails elsewhere. |
| Edges, times, further failures and warnings' subjects are compared | Stricter |

| Other tests | Judgement |
|---|---|
| `ImperfectClusterTest`, `FrugalPathsTest`, `NumberedGraphTest` | Stricter |
| `AllocatorTest` | Exact, with its earlier figures again |
| `BenchTest`, `DuckDb`, `WholeGraphsTest`, `LocalExplorerTest`, and those in which only calls changed | The same assertions |

## Changed with later fixes

| Test | Change |
|---|---|
| `MisplacedCredentialsTest.aMissingFileIsStillNamed` | Its first path now ends in `.json`. It demanded that `FOLDER/missing` be quoted, which cannot be told from [a secret behind a folder](bugs/secret-printed-as-a-name.md). |
| `GraphReuseTest.killedBuilders…` | Read by another model, which found it as strict. The flip of a bit now excludes the store's reads and writes. A look-up of stages may outlast a check that a kept graph has answered, and deleted a damaged file between the test's listing and its read. Seeds, flips and assertions are the same. |
| `DamageTest`, the four tests that write in a new term | Read by another model, which found it as strict: only the set-up is repeated. The set-up starts again on empty disks, at most five times, if a log lacks the value that is to be damaged. An election that takes two seconds on a loaded machine ends in a new group, whose snapshot has the value. Nothing is repeated once the damage is done, and the assertions are the same. |
| `JudgingMemoryTest` | Its property that lacked memory was a long wait, which now fits. It is now a sum of 40 different loads, in the same memory. The test keeps its assertions, and also demands that the slow claims gave way. A second reader, a model, took out the judging of claims that wait, and saw both tests fail. |
| Two tests of `CrowdedPathsTest` | They demanded that a claim without its trace names no configuration. They now demand the right one. |

A model that did not write the change of `MisplacedCredentialsTest` checked it. The old demand was wrong: no command can both quote `FOLDER/missing` and hide `FOLDER/SECRET` before it has read the secret.
The test still demands the name of a missing `.json` file, in a folder that exists and in one that does not. `aBareSecretInPlaceOfAModelIsNotQuoted` keeps its input and demands, and has more of both.
Nothing tested `result SECRET`, which the same change mended. That now has [a test](bugs/operator6-result-prints-secret.md).

## The changes between 6f0eb7c1 and 2bf1a1e8

Again a model that wrote none of them read these.

| Weaker | What had been given up | Now |
|---|---|---|
| `ThreadShortageTest` | A minute without threads, for 10 s | **It hid a bug:** after the full minute, a node's API stayed silent. |
| `TokensTest`, the message of a lost cluster | The new demand is right, since nothing was sent. But no test was left for the id in the message after a lost reply. | `ClusterClientTest.aSubmissionThatMayHaveArrivedNamesItsJob` |
| `TokensTest`, restores as after a reboot | The assertions are the same, and the member knows less. But nothing showed that tokens end after a restore without a reboot. | `NotedWritesTest` demands the gap that ends them, after the recovery that such a member waits for. |

| As strict | Judgement |
|---|---|
| `UnknownPastTest` | The old demand contradicted its marked neighbour on the same input. It now demands the wait, both remedies and the job, and the neighbour passes with more assertions. |
| `LocalClusterTest` | Without notes, the members start as they did when the tests were written. `NotedWritesTest` has the other case. One more mode of a file is tried. |
| `TestGroup.promptAdmin` | Recoveries did not wait before either, and members without notes cannot resume. `ResumptionTest` tries the real wait. |
| `HeapTrialsTest`; `MisplacedCredentialsTest` in 3c3614ab | Only new tests |
| `LeftoverExchangeTest` in 697756cb | The old case, and one more |
| `RestoredCatalogTest`, `ClusterRunnerTest` and `UnsentComparisonTest` in d4ef8d1c | The old cases have the same inputs and assertions. The rest are new and marked. |

The same model changed one demand itself. `MergeHistoryTest` let a cancellation stand only against its own submission.
It now also stands against [one that was merged before](bugs/second-copy-reopens-cancelled-job.md), by the test's own record.

A second model checked that. The old demand was wrong: it had a further copy undo a cancellation, which is a final result. But the new one was too lax in two ways.
Any earlier merge excused a cancellation, even one that was made before that merge. And nothing demanded what the change was for.
The test now demands an ending that was made while the job stood for that submission, and that a submission which was merged before opens no ended job.
Seeds 1 to 3 never reach that case, so 5 and 7 were added, which fail without the fix. Seeds 1 to 24 pass with it.
Two catalogs cannot show [what is left with three](bugs/third-copy-cancels-merged-submission.md).
| `FenceWatch` | It passes over noted endings that are no answers. Another model found it as strict, but it checks nothing of a stale attempt's ending that is no answer. |
| `ThreadShortageTest` | Its lack [lasts a minute again](bugs/api-deaf-after-lack-of-threads.md). Its processes have the [launcher's collector](bugs/break7-collector-hangs-without-thread.md), which nobody else has checked. |
| `ChangingMembersTortureTest` | It once missed an acknowledged write after a recovery from one survivor, on a loaded machine. It had waited for the end of the survivor's log, which is in memory, and then cut the power. It now waits for that log's sync. The cause is from reading, and the failure was not repeated. |

## A rename beside a new instance

`ComparisonTest` expected that a revision is unsure if it renames a module, keeps its invariant and adds an instance. The gate now follows that rename, and the
revision loosens nothing, so it passes. A model that did not write the change made that so in the test, and added the same revision with a looser invariant, which must not pass.

## With the promise on lost nodes restored

A model that wrote none of these changes held them against 6ae53c8a. None is weaker than it was there.

| Test | Change | Judgement |
|---|---|---|
| `SilenceAllowanceTest` | Deleted with the longer wait that it held. `SchedulingTest` now demands that a paused member with 2 GiB is given up within 9 s. | It was not there yet. Its other claim, 3 s for a machine that is gone, is in `SchedulingTest`, as are the old 8.3 s. A wait of 10 s fails the new test. |
| `SchedulingTest`, a paused member whose machine then dies | It is paused for 4 s, and no longer for 10, after which it would be gone anyway. The 3.3 s that follow are the same. | Also newer. It ends 7.3 s into the pause, before the limit could pass it, and fails if the port is asked only once. |
| `SimulationTest`, judging on one disk | No longer a known issue. Its node now has spares, without which no checkpoint had a second copy. The hour is the same. | The old set-up was wrong. Without spares it ends within the hour too, and fails only since the simulation demands copies on nodes that the search was not told of. The case under faults has its old seed and limit, and no mark. |
| `RepairTest`, a suspended search | Back to its first form. Its two further seeds gave way to a test in which the only owner always leaves. | Stricter: the class has only gained lines. On other seeds that test can still fail with a right answer, if the only owner leaves. |

That model changed one test's set-up itself, which no other has checked. The owners in `SenderLogTest` now forget all other checkpoints at a repair, as real ones do. Its seeds and assertions are the same.

## With four copies in a grown catalog

A model that did not write these changes compared them with 4d72f6a3.

| Test | Judgement |
|---|---|
| `SlowSyncTest` | Rightly changed. It allows 60 s where it had ten syncs, which no page promises, and the syncs stay slow throughout. |
| `RestartPermitModelTest` | Stricter, with the real rule and more images. It lost the layouts of four or six members without a witness, which get no permit any more. It had come to skip a single image of a sole named member, and no longer does. |
| `HealingTest` | As strict: it expects the witness that the rule now has. |
| `RemoteJobServiceTest` | As strict for a new leader. Other refusals of a successor, such as overload, now go to the client at once. |
| `TestGroup.backUpInTurn` | It only waits for more before the fault. |

That model made two tests in `PowerCutTest` wait until the witness's note is at rest before they copy it. Nobody else has checked that.

## With products for an exact scan

A model that wrote none of these checked them.

| Test | Judgement |
|---|---|
| `ZoneCostTest` | Stricter. It allowed 20 times the work for 10 times the stroke, and now twice for 1,000 times, also for an exact scan. The known issue that became a plain test has the same limit. |
| `ClockSetKindTest` | Two rows went from diagrams to zones, which is the change itself. A new row, a loop without a token, keeps the old rule tested. |
| `TurnToZonesTest` | The old test has the same seeds, faults and 3.5 times a node's memory. The new one asks for 1.5 times, lowered after a failure. That is fair, since a marking cannot be split and one of its lines has 40% of the states in one. But it tests products on disk less. |

## Scripts of earlier bugs whose set-up 0.7.0 has broken

Each earlier bug came with a script on real processes. At 011166c8, on an overloaded machine, 217 of the 238 passed as they stood.
Fourteen of the rest no longer reach what they ask. A model that wrote neither the changes nor these tests ran a copy of each, in which only the set-up differs. All fourteen passed, once each. It then read the tests that stand in for them.

| Script | Changed in the copy | Test |
|---|---|---|
| `operator-later-disk-after-restore`, `operator-restore-then-older-disk` | The restore follows the manual: the backup's connection file, and `catalog recover` | `RestoredCatalogTest.aDiskOfTheLostHistoryIsMergedWithThePresentOne` |
| `ops-merge-moves-catalog-out-of-reach` | The same | `RestoredCatalogTest.theDiskOfALaterMemberIsMergedAndLeavesTheRestoredMemberInPlace`, `RecoveryReportTest.aFileThatNamesOnlyFormerMembersLeadsToThePresentOnes` |
| `ops-merge-deletes-copy-with-only-spare`, `ops-merge-ignores-spare-snapshot` | The same, also in their controls | `DamagedLeftoverTest.withAnyFilesLost` |
| `ops-merged-jobs-listed-as-newest` | The same | `LeftoverImporterTest.mergedJobsAreListedByTheirDatesAndTheCatalogsOwnAsTheyCame` |
| `ops-merged-result-expires-with-older-job` | The same, and a retention of 120 s for 45 | `LeftoverImporterTest.aJobExpiresByItsNewestEnding` |
| `operator-K7-form-after-lost-disk` | `catalog recover` after two disks of three are lost | `RestoredCatalogTest.membersOfWhichMostAreCopiedOrEmptyDenyNothingAndGoOnOnceTheirOwnDisksAreBack`, `OlderMembersTest.theOnlyMembersBackupGivesWayToASecondMember` |
| `sched-full-disk-keeps-its-work` | The model begins with a hopper that composition gives up on. An `anytime` window used to do that. | `SavedWorkTest.aSearchLeavesANodeWhoseDiskIsFull` |
| `sched-shared-count-thrown-away` | The same | `ClusterRunnerTest.theAnswerOfTheJoinedRunStandsWhateverBecomesOfTheSecond` |
| `sched-borrowed-search-not-resumed` | The same, with a third of the states | `SavedWorkTest.aBorrowedSearchIsResumed` |
| `sched-rejoined-node-strands-jobs` | The same, with a quarter of the states | `RejoiningDriversTest.allJobsEndAfterThePauseOfANodeThatDrivesMany`, `FaultSimulationTest.theSameHoldsIfSessionsCarryFewMessagesAtOnce` |
| `history-time-limit-doubles-against` | It expects `decided` for `failed` | `ClusterJobTest.underATimeLimitTheOldModelDoesNotWaitForTheNew` |
| `reuse-response-ignores-kept-graph` | The hopper | `ReuseLimitsTest.aNewResponseAcrossSwitchesIsJudgedOnTheKeptGraph` |

The two smaller models were second tries: at full size, those scripts ran out of their own time. In the first of them the search had resumed, and then lacked memory after its count.
The test for the time limit holds the cause, that both models start at once, and not the seconds. The others ask at least what their scripts do, on simulated nodes or within one process.

**The last script still shows its bug on its own model,** which is now composed. A new `leads to` that names a step explores 2 states where it should explore none, and the task is composed again.
On 1.9e7 states that took 1.9 processor seconds, against 0.7 for a property that names no step, and 72 for a search. So it is left as a known issue.
The same model wrote two tests for it, which nobody else has read: `aNewResponseToAStepExploresNoStationOfAComposedModelAgain`, and the marked `aNewResponseToAStepIsJudgedOnTheKeptComposition`.

Four more are excused as before: `stress-K9`, `stress-K17`, `operator-rerun-leaves-dead-file` and `history-restore-spins-forever`. Three showed once, with four runnable threads to a core:

| Script | Seen | Repeated |
|---|---|---|
| `one-token-wide-net-is-slow` | 13 s for 10 | 8 s. In three turns it took 19 to 20 processor seconds, and 0.6.0 took 18 to 19. |
| `stress-K16` | 80 s for 65, its own restarts included | 60 s. The node's log had the job ending after 31.3 s of its 30. |
| `disk-failed-fsync-loses-catalog` | One result of 20 was not served as before, after the reboot | **Not explained.** 41 repeats passed. The 36 that were timed served 11 to 20 s after the reboot. That run took 100 s for their 49 to 77, which fits a start that overran the script's 45 s: it then asks each job only once. The script keeps no logs. |

## The shield, shown verdicts and the owners' logs

A model that wrote none of these changes compared them with f9bb9e5d.

| Test | Judgement |
|---|---|
| `tasksThatDoNotFitSideBySideTakeTurnsOnMoreNodes` | **Weaker, and left so.** The assertions are the same, but its job has nine nodes for eight. Of seeds 1 to 10, it holds for nine on nine nodes, and for three on eight. The old seed is one of the three. [Without a shield](shielded-members.md#tests-whose-expectation-changed) it held for six, so the scheduler never kept to two turns. A third costs one restore, and no work. |
| `tasksThatDoNotFitSideBySideTakeTwoTurnsAtMostWithNoNodeToSpare` | Rightly changed to ten seeds. The simulation is deterministic, but any change of the scheduler decides anew whether one seed passes. As a known issue it guards nothing. |
| `aGroupThatLosesAMemberWithTheLeaderResumesAsAGroup` | As strict as the shield allows. The fault, the times and the assertions are the same, and the floor on seven nodes is seven eighths. It no longer shows that one job gets all of eight nodes by itself, which the shield forbids. |
| `FenceWatch`, which passes over the notes of rulings | As strict. Those notes are new, and hold no attempt's answer. Every note that it read before is still read. |
| `SenderLogTest` | Stricter. The old test draws the same faults from the same seeds, and its owners forget what real ones do. Two tests are new. Merged periods only add batches and changed markings, and an owner that does not know a checkpoint fires all steps again, so no state can be missed. |
| `ShieldedMembersTest`, with several jobs | It only gained cases. |
| `ShownVerdictsTest` | New. It lacked a [driver that goes on after its successor began](shown-verdicts.md), which lost a verdict. |

Later, at 4a1cbea4 and 50e6b7b2, 212 of those that had passed ran again, with the last two of these. One showed: `explore-second-turn-to-words-loses-verdict` met its limit of 70 s.
Side by side under load, its largest model took 71 and 79 processor seconds, against 71 and 97 at 011166c8, and 61 and 66 under 0.6.0. Every count was right.

## A wiped disk that kept its register

`GuardTest.aWipedDiskWaitsForTheOnlyHolder` failed once in a run of the suite on two cores: the catalog started by itself, from the right copy, where it should have waited for the operator. A model traced it.

**The first guess was wrong.** I blamed a founder's stale list of members, and changed `Founder`. A second model showed that two other guards stop that race, and the change was taken back.
The cause is in the test's set-up. A real node clears its register of birthmarks when it first uses a disk, and the test's members do not. Theirs accepts unmarked copies until they have caught up and marked their own.
One that was stopped just before that took its newly formed copy for an original, so only a minority seemed wiped. Forcing that register gives the same log lines as the failure, at the same interval.
The set-up now clears the register, as `cluster form` does. The assertions are unchanged.

## The fixes after 0.7.0

Two models that wrote none of the changes read the changed tests of the catalog, the operator's tools and the page. None was loosened to hide a failure. These are weaker than they could be:

- `GraphAfterTurnTest.aGraphOfForcedZones...` no longer asserts that a later `leads to` explores nothing, which does not hold for any method on that line. So no test loads forced zones of short timers into a search.
- Three cases of `UnknownPastTest` now recover first, and do not assert the wait before that.
- The scripts for a new secret, a replaced member and the late worker needed growth, and their ports no longer reach the first trigger. Tests in the project cover those.

`LauncherTest.aBackupOfOneMemberRestoresTheWholeCluster` expects exit code 3 and the new message for the job that the restore has lost, in place of 2. The fix changed that on purpose.
`TokensTest.noOldSecretReturnsWithTheConnectionFileOfABackup` now changes the secret as the manual says, by the credentials alone. A whole new file has another `cluster_id`, and is another cluster's. A second model read both: the first is stricter, and the second keeps its assertions but no longer covers a wholly new file.
