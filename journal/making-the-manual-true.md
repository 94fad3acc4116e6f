# Making the manual true

A reader of 0.5.0 listed 40 places where its documents disagreed (D), and 16 groups of promises whose words had gone (W).
That reader, and the one who settled them, are models. No promise was weakened, and cuts of repeats paid for the added words.
Help texts were compared with the real program. The rest rests on its code and tests.

## Where documents disagreed

"Open" means that the promise stands, and that the bug was a known issue when this was written. Its test is expected to fail.

| Rows | Subject | Settled |
|---|---|---|
| D1 | Two catalogs lack each other's jobs | Open: `aReplacedMemberWithItsOldDiskAndFileWaitsForItsSuccessor`, `aRecoveryBesideAMajorityDeniesNothing` |
| D2 | Every job ends | Faults no longer fail a job. Open: `aTaskDoesWithoutCrashingWorkersThoughNoMemberCanBeSpared` |
| D3 | Stopping a node is safe | Nothing is lost. The stall is open: `oneOfThreeMayRestartWhileAnotherIsDead` |
| D4 | Each finding has a trace | Open: `aFindingHasItsTraceHoweverLong`. When `replay` exits 3, it has confirmed every step. |
| D5 | Equal verdicts, and undecided ones | No conflict, since undecided is no verdict and exits 3 |
| D6 | Unchanged modules | Their spaces are reused. That this saves little is open: `unchangedModulesSaveMostWorkAfterAnEditToATimer` |
| D7 | Owners by a hash | The architecture names the hash. |
| D9 | `--spread` | The manual now has the help's words on narrow searches. |
| D11 | 32 or 18 MiB | Both are true. The table names the API's limit. |
| D15 | Going back a release loses jobs | The operator deletes them. The steps now say to keep a later copy. |
| D16, D24 | Exit codes | The manual names the commands with their own rules, and what a model may `allow`. |
| D20 | Every copy is merged | Mended: damaged copies are merged, and `catalog accept` takes one of another secret. |
| D21 | A final result changes in a merge | Open: `aResultThatTheLeftoverShowedDoesNotChange` |
| D22 | A search starts over | Silent holders are awaited for longer: `SilentHoldersTest`. The one restart without a known cause has no test. |
| D23 | `--keep-graph` keeps none, silently | Mended: `work.graph_missing` |
| D25 | A bounded line ends as unbounded | Mended: that rule is gone. |
| D26 | Short jobs wait | Open: `largeAnswersKeepNoNewOwnerOutAmongJobsWithoutReuseEither`. The rest is speed. |
| D27, D43 | Memory for properties; the choice of method | Speed. Both places now link to the known issues. |
| D28 | Time limits | The help's "ends late" was out of date: `aJobThatWaitsForASeatEndsAtItsTimeLimit`. Time without a leader moved to the manual. |
| D29 | A restore revives tokens | Mended: it ends them all. |
| D30 | One job takes members down | Open: `aTaskThatEndsItsWholeGroupLeavesTheMajority` |
| D31 | A sixth limit on retries | Mended: `aTaskOutlastsAnyNumberOfLargeNeighbours` |
| D32, D34, D40, D41, D42 | Parquet's folder, `recover`, `--fail-fast`, `--data`, `--machine` | The help was wrong or incomplete, and is corrected. So is the manual on `--name`. |
| D33 | Wipe or merge an old disk | Wipe it after `replace`, which loses nothing. The steps now say so. |
| D35 | Renames | An invariant may be renamed. The manual now says what is matched by name. |
| D36 | "Most large plants" | Three of six, in the README too. Its other figures now say how many runs, plants or nets they rest on. |
| D37 | The README's known issues | It now lists all that are not merely slow. |
| D38 | Which old results are undecided | Only passes. The changelog of 0.5.0 is to say so. |
| D39 | `--no-reuse` stores nothing | But for a kept graph |
| D44 | The cost of the disk | The page on performance now has the figures of [states-on-disk.md](states-on-disk.md). |
| D45, D46 | Repeating a submission; `sources.links` | The API's page now has both. |
| D47 | A task stands still for 30 s | Open: `aTaskIsToldOfANodeThatItHasLeftAndThatRestartsDuringATakeover` |
| D48 | Unread tool data | Mended: `query` has the option, and `export` names the data. |

## Promises whose words had gone

None was found broken. A test marked + is new. It passed at once, since it holds behaviour that was there.

| Row | Tests | Said again |
|---|---|---|
| W33 | `LocalCheckerTest.collidingFingerprintsAndDamagedFilesChangeNoAnswer` | The whole task is compared. |
| W34 | `SpacesTest`, `ComposerTest.rebuildsOnlyTheSpacesThatAnEditTouches`, `FolderStoreTest` | Shared spaces; checksums |
| W35 | `GraphReuseTest`, `JobDriverTest.anUnboundedEntryThatIsNeverEnteredDoesNotFailItsGroup`, `LocalExplorerTest.anOutgrownEncodingStillGivesTheCounts` | No: the first promise covers it. |
| W36 | +`TraceMemoryTest.aCancelEndsTheTracing`, `InterimAnswersTest.aBriefSearchGivesNearFindingsTheirPathsAtTheLimit` | No |
| W37 | `PropertyTextTest.aMistakeIsNamedWithItsPlace`, `PnmlTest` | All |
| W38 | `LauncherTest`, `ClusterFileTest.aRewrittenFileKeepsItsMode`, `OutputsSpareFilesTest` | Owner and mode. A [token file that everyone can read](bugs/token-file-readable-by-all.md) is now closed instead. |
| W39 | `ModelFolderTest`, `ClusterClientTest`, +`MisreadJobsTest.selectedJobsArePrintedOldestFirst`, `JUnitReportTest` | All but the rate |
| W40 | +`LocalClusterTest.anEmptyOrOverlongKeyIsRefused`, the audit, `RepliesTest`, `SessionsTest`, `NodeTest` | The key's length; cut lists; counters |
| W41 | `SchedulingTest`, `SessionsTest` | No: the range is there. |
| W42 | `RecoveryTest`, `SchedulingTest`, `OneNodeClusterTest.aTaskThatMakesNoProgressFails` | Older checkpoints |
| W43 | `DamageTest`, `DiskFaultTest`, `SnapshotsTest`, `SlowClientsTest`, `ExtremeJobsTest` | Checksums |
| W44 | `SchedulingTest`, `SessionsTest`, `LocalClusterTest` | Tasks grow onto new nodes; a refused name |
| W45 | `ApiServerTest.onlyThisServersPageCancelsWithAPassword` | Yes |
| W46 | `NettyTransportTest`, `RawRequestTest`, `AcceptorTest` (+TLS 1.3, +distinct credentials) | Nearly all |
| W47 | `NettyTransportTest`, `AcceptorTest` (+incoming links, +silence), `CheckCommandTest`, +`LauncherTest.aLogHasNoControlCharacterOfAName` | Yes, without the figures |
| W48 | `OneNodeClusterTest`, `ChangeOfLeaderTest`, +`SchedulingTest.theLeaderOfALargeClusterTakesNoTaskHoweverMuchWaits`, `WarmUpTest` | Ready at once. A cap on set-aside copies would break the promise that each is merged. |

These were only read in the code, and have no test of their own: transfers down to 1 KiB/s, 4,096 outgoing links, and the threshold of 12 nodes.

## Leads

Five still showed, and have files in [bugs/](bugs). A negative bound in an unused module was refused, and four checks on empty stores reported no `stored`.
Tests or the code show that these are mended: the empty bulk request, `--max-states` with `no_event_lost`, the page's long lists of names, and the wait of `cluster down`.
`resumed_states` leaves out a handover on purpose.
