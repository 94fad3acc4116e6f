# The audit of 0.7.0

The [audit of 0.5.0](audit-of-0.5.0.md) knew nothing of this release, and few of its jobs lasted long enough to resume. A model that wrote none of the product extended it.
That entry's promises are still judged as it says. This one has the new promises, the runs, and a second reading of changed tests and of the known issues.

## What is new, and how it is judged

| Promise | How it is judged |
|---|---|
| Zones give the counts and verdicts of one machine, also after a fault | `RIGHT_ANSWER`, on a transfer line and revisions of the small factory in milliseconds. The local check uses zones too, so this tests the cluster and not the zones. |
| A search that loses a node is mended | The same rule. Mended searches are counted from the logs. That one *must* be mended is not judged. |
| A decided job has the count's verdicts, and its bounds hold | `DecidedRules`: each pass, finding, time, bound, `entered` and kind of warning. What it does not give must be listed as undecided, and only a time limit or a finding excuses that. |
| A verdict that is shown early is right, and stays | `EarlyVerdictRules`. Clients read such jobs five times a second. |
| Stored proofs change no verdict | The same rules. A [serial number](#choices) makes each submission of the factory a new model with the old stations. |
| A composition goes on from its saved count | `RIGHT_ANSWER`, with `TERM` aimed at the node that composes. |
| A worker takes a lost member's place | `LOSE_MEMBER` wipes a member, demands a replacement within 90 s, and lets further faults follow. |
| A drain ends, and the node can then go | `DRAIN` demands exit 0 within 90 s, and wipes the node if the command says that it can be stopped. The rule on checkpoints does not count that as damage. |
| Nodes are upgraded one at a time in mid-night | All rules, with faults between the steps. In the end the status must show the new build on all. |
| A start after a power cut needs no operator | `POWER_CUT` also deletes the nodes' notes in memory. It loses no unsynced write, so syncs are still not judged. |

## Choices

- **A phase with few, long jobs comes first.** In the rush most jobs are too short to meet a fault, and the long ones wait for cores.
- **A serial number** is a place that nothing touches. Without it the store answers each repetition at once, and every further model would cost a local count.
- **The second build is a copy with one more file in its jar,** unless a real one is named. Nodes then treat it as other code, but it cannot show a changed format.

## Full runs

A further model, which had written neither the product nor the audit, made these. They had eight nodes and the full workload of seed 7101, which took 9 minutes to prepare.
Other work kept the machine at a load of 60 to 145 on 30 cores. Each run includes an upgrade of all nodes from a marked copy.

| Seed | Product | Faults in the three phases | Requests | Jobs (complete, decided) | Jobs that resumed or were mended | Long searches that did | Verdicts shown early | Traces | Breaches | Minutes |
|---|---|---|---|---|---|---|---|---|---|---|
| 7101 | 011166c8 | 60, 45 and 60, of all 30 kinds | 43,455 | 1,247 (669, 11) | 55 | 17 of 60 | 799 | 3,978 | 0 | 48 |
| 7102 | 70085b84 | 20, 0 and 0: kills, pauses, cut links and `TERM_COMPOSER` | 2,907 | 52 (48, 4) | 9 | 9 of 36 | 389 | 196 | 0 | 8 |
| 7103 | d8ecef03 | 30, 21 and 30, of all 30 kinds | 21,095 | 1,236 (883, 6) | 27 | 7 of 38 | 437 | 4,248 | 0 | 26 |

In 7101 each kind came four to six times, and `KILL_IN_RESIZE` 16 times. The other jobs were cancelled (456), unbounded (82), invalid (18) or stopped at a finding (11).
Searches went on from a checkpoint 166 times, and 78 of those starts were held to the last one. The others had reuse, or followed damage that may have hit both copies. Thirteen searches were mended, in eight jobs, three of them of zones.
The 55 jobs are counted from the logs. In 27 the result itself shows resumed states, 7 of them of zones. All six lost members were replaced, and all four drains ended. The median recovery took 8 s, and the slowest 45 s, of which 25 s went by until the last member listened.
The oracle or the reference agreed on 172 random models, 6 revisions, 6 exports and 3,686 traces. The traces of the large and the long models went only through `replay`, which confirmed just the steps of 13.

Yet another model made 7103 after the mends of the rollback, with the local answers of 011166c8. The load fell to under 10 while it was judged. The other jobs were cancelled (263), unbounded (38), invalid (25) or stopped at a finding (21).
Searches went on from a checkpoint 60 times, and 41 starts were held to the last one. Twelve searches were mended. Three untimed ones were rolled back in place, with the tables of 3 of 4, 2 of 3 and 1 of 5 owners, and each ended with the local count.
The third later began anew, after bits had been flipped in the stores. The audit counts a rollback as a start from a checkpoint, and no rule demands one.
No node exited unasked. The median recovery took 4 s, and the slowest 18 s. The oracle agreed on 172 random models, 3 exports and 1,180 traces. The reference was not asked.

**What they did not test.** No decided result had an `at_most`, so the rule on bounds has met only made-up records here.
A composition went on from a partial count twice in 7102, both times after `TERM`, and twice in 7103. The second build never had another format.

**What they found,** both by reading the record and not by a rule:

- **A composition that was lost before its first save saved no sooner the next time.** One began anew after lives of 14 and 13 s of work, since the 5 s of the manual held only once there was a save. That is [mended](saving-a-composition.md#a-lean-save), and has a test of the schedule alone.
  The scheduler must know of the lost attempt. I infer that a new leader does not, so after a power cut the first save may still take 15 s.
- **After a fault, a job's progress can lack `verdicts` for a while** (13 of the 45 jobs that had shown some, in 7101). The numbers never fell, and each result had all that had been shown. The promise speaks of the result, so this is no breach.

### A second reading of the rules

Each of these would have passed. The record of 7101 was judged again under the stricter rules, and 7102 ran with them. Neither has a breach.

| What passed | Now |
|---|---|
| A decided result without a finding of one configuration, if that requirement was undecided in *another* | It must be undecided there, or for the whole model. |
| An `at_most` for a time that has no bound | A breach |
| A finding of a decided result without a counterexample, which then was never replayed | A breach, if the count has one |
| A wrong `deadlock` of the whole model in a decided result, or an open one that is not listed as undecided | Breaches |
| Any failure, missing count or missing verdict of a job that merely had a time limit | The limit must have passed, and a failure must name it. |
| A job that `--fail-fast` stopped, though the model has no finding. On a large model `replay` confirms only the steps. | A breach |
| Any wrong early verdict, if the count left anything at all undecided | Judged always |
| Early verdicts that were taken back, past the hundred that have names | Their numbers must not fall. |
| A shown verdict that a result lacks, under `judge`, as on separate machines | That step has the rule too. |
| A list of jobs with another status than the result | A breach |

These promises still have no rule here: that writes are synced; what a fault costs, and so that a search *is* mended or a composition saved; that a node never exits unasked (none did); the loss of most members' disks, with `catalog recover`, backups and merges of two catalogs;
retention; fair shares and refusals under overload; hanging disks, full heaps and limits on threads; `--against`; and that zones agree with other methods, since the local answers use them too.

## Small runs

All ran on three cores of a busy machine, with the small workload of seed 701. The first three had six nodes, and the others four.

| Seed | Product | Faults | Requests | Jobs that ended with verdicts | Long searches that resumed or were mended | Verdicts shown early | Traces |
|---|---|---|---|---|---|---|---|
| 701 | 4d72f6a3 | 18 of 12 kinds, and an upgrade | 5,080 | 76, 9 of them decided | 14 of 50 | 561 | 297 |
| 702 | From 4d72f6a3 to 5504d7e7 | Given up after 8 | | | | | |
| 703 | 5504d7e7 | 29 of all kinds, and an upgrade | 13,299 | 143, 10 of them decided | 9 of 13 | 461 | 891 |
| 704 | 5504d7e7 | 2 wrong clocks | 96 | 5 | | | 35 |
| 705 | 5504d7e7 | 2 `TERM_COMPOSER`, and an upgrade | 1,523 | 23, 3 of them decided | 2 of 16 | 141 | 81 |

**No run showed a wrong answer, or a lost job or result.** Seven searches were mended, and 90 went on from a checkpoint. The last two runs passed, and the first three failed, for the reasons below.

**No composition went on from a saved count in the first four.** Each was hit before it had worked long enough to save, so `TERM_COMPOSER` now waits for 11 s of work. In 705 both then did.
By hand, a composition of 551,877,687 states got `TERM` after 11 s, went on on another node, and had the counts and verdicts of a local exploration.

## What they found

- **A pass that was shown can end as undecided** (701, two jobs). One had shown all its 169 passes. Its driver was paused while the leader had `TERM`, its proofs began again, and its time limit left 129 open.
  The other lost one pass to a power cut and the 60 s after a finding. Only the driver and the leader hold a running job's answers. It has since been [mended](shown-verdicts.md).
- **A short search started over** (703). The node that had saved its checkpoint was dead for 33 s, and another's disk had been put back. That fits the known issue of that name, but the log does not say who held the second copy. The rule still calls it a breach.
- **Two builds with a changed format lose their leader** (702). A field had left the restart permit, and each new leader failed to read the old one. Neither build is released, so no promise is broken.
  But nothing refused the mix. Only a raised version does, so run the audit with `--upgrade-from` before each release that is to be upgraded node by node.
- **A leader whose clock is ten years ahead refuses valid tokens,** until the clock is right again (703). That follows from their expiry.

## Rules of mine that were wrong

- The count's warning that a cycle is "not ruled out" is no finding, so a proof may rightly lack it.
- A time limit may cost a trace.
- The rule on tokens was older than their expiry. A refusal now passes if the token was made or used in a round with a wrong clock. A revoked token must still never work.

A further model read these, and the rule that had left out jobs which lived through an election. None was as strict as it could be:

| Rule | What it let pass | Now |
|---|---|---|
| "Not ruled out" | A whole warning whose first subject was such a doubt, also if a later one was a real cycle | Only a warning with nothing but doubts |
| Traces at a time limit | Any missing trace of a job that had a limit | Only of one that has lasted that long. The one case in the records took 13.5 s of 12. |
| Tokens | Any refusal under any wrong clock, though two hours or 31 days cannot end a token of 90 days | Only under the error of ten years. It still does not ask whether the wrong clock was the leader's, since the lead may move within a round. |
| Shown verdicts | Elections, and a job that showed verdicts and then failed at its time limit | Neither |

## Changed tests

| Test | Judgement |
|---|---|
| `ComparisonTest` | As strict. The revision that now passes renames a module and keeps its invariant, and the looser one beside it must not pass. |
| `ExportCommandTest` | It had lost its first case: the default method on an empty store. That is back, and passes. |
| `RemoteJobServiceTest` | A wait for a result at a paused leader had given way to a simpler call. It is back, and passes. |
| `NightCommandsTest` | Stricter: the mistake must be named in the last model of 101, where it was in the first of 201. |
| `ZoneTrialTest` | As strict. A kept graph now gets a trial on purpose, which `GraphAfterTurnTest` checks, and an export still gets none. |

## Known issues against their tests

Each test that is expected to fail has a line in the known issues or in the limits of the promises. Two on kept graphs had none, and now have.
Two lines got a test: the silent program at a lost member's address, and the job that takes over 15 minutes to end each node.

Three lines on behaviour still have none: a check with `--verdicts-only` that does not end, a far trace that fits nowhere, and a long composition that never ends. Paths that are not UTF-8 have tests of their refusal.
About twenty lines only say that something is slow, and no test may assert a speed. Their figures were not measured again.
