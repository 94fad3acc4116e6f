# The audit of 0.5.0

The audit knew only nights without properties, and none of this release's features. Its author wrote none of the product and changed none of it.
This entry lists the promises, how each is judged, the choices behind the extended audit, and every run.

## What is promised, and how it is judged

Names in capitals are the rules of `Breach.Promise`. "Not judged" means by this audit. The tests named there are the product's authors' own, and the auditor did not run them.

### The requirements, and the numbered promises of the manual

| Promise | How it is judged |
|---|---|
| A complete job has the counts and verdicts of one machine, whatever was reused, composed, spread or resumed | `RIGHT_ANSWER`: each configuration's states, edges, deadlock and invariants equal a local `--no-reuse` check. The oracle and the reference check some of those in turn. |
| Every counterexample replays | `COUNTEREXAMPLE_REPLAYS`: each distinct trace goes through `replay`, and its steps through the oracle or the reference. |
| A stored space, result or graph is visible only when whole, checksummed and durable | By its effects: writers are killed, disks filled and stores' bits flipped, and the jobs that reuse must be right. That a write is *synced* is not judged, nor a fingerprint collision (`GraphReuseTest`). |
| A job resumes from its last durable checkpoint | In part. Jobs that resumed are counted and must be right. That it was the *last* checkpoint is not judged. |
| An acknowledged job or shown result is never lost | `NOTHING_LOST`, at every member |
| No verdict on a partial exploration, also while batches are in flight or a node is paused | `NO_PARTIAL_VERDICT`, and `RIGHT_ANSWER` for spread searches under pauses and cuts |
| Speed, 400 nodes, 2e9 states, batched traffic, no hot owner | Not judged. The audit has 8 nodes and about 2e8 states. |

### The rest of the manual's promises

| Promise | How it is judged |
|---|---|
| A repeated submission makes one job | `ONE_JOB_FOR_A_KEY` |
| A final result never changes, and `cancel` returns it | `RESULT_NEVER_CHANGES` |
| No member, and no deposed leader, answers from an old copy | `NOTHING_LOST` for the newest jobs and `REVOKED_FOR_GOOD`, with leaders paused and cut off, and a majority that has missed writes |
| A member with an empty, old or damaged disk catches up by itself | `CLUSTER_RECOVERS` |
| Faults cost only time | `EVERY_JOB_ENDS`: only the unbounded model may fail. |
| A wrong clock expires nothing | `NOTHING_LOST`, with clocks off by up to ten years |
| Errors are the documented ones | `DOCUMENTED_REPLIES` |
| A full disk loses nothing | All rules, under full disks. Disks that fail or hang are not injected (`ChangingMembersTortureTest`). |
| What each fault costs, limits on retries, fair shares, refusal under overload | Not judged |
| A search without memory goes on on more nodes or on disk, and a full heap is survived | Only where the nodes' 600 MB bring it about. It is not provoked or counted. |
| Retention, upgrades, `catalog add`, `replace` and `recover`, backups | Not judged (`RetentionTest`, `ReleasedClusterTest`, `ChangingMembersTortureTest`) |
| The language, PNML, `--against`, `--time-limit`, reports, the page, TLS and limits on links | Not judged, beyond the oracle's models and that all traffic of a run with root uses TLS |

### New in this release

| Promise | How it is judged |
|---|---|
| Properties that are judged task by task, and stored by question, have the verdicts of the whole graph | `RIGHT_ANSWER` on `holds`, `value`, `least`, further failures and `undecided`, for revisions of both nights against one store. The local check also judges task by task, so only the oracle and the reference check that design itself. |
| Local properties, `fair`, `rare` and least times | The same, on the oracle's random models. Each also comes without each of its features, so a verdict stored under too short a key would show. |
| A query on a kept graph is right | `RIGHT_ANSWER` against a local `query --no-reuse`. No independent source judges queries' counts. |
| A graph is in the store before the result appears | Not judged: a graph that is missing is explored again, which the rules allow. |
| An export has every state and edge, with ids without gaps that are the same in each format and on any nodes | `EXPORT_IS_WHOLE`: DuckDB reads it. Counts, checksums, the range of ids, and sums of hashes over all edges and all states must equal a local export's. The oracle or the reference walks small local exports edge by edge. `dot` is not judged. |
| An export never looks complete when it is not, and goes on after a kill | The same rule, on what a killed export or a first `--part` leaves, also over another model's export. That finished files are kept is not judged. |
| A node that dies in an export costs only time | `DOCUMENTED_REPLIES`: a query or export may fail only because the cluster is unreachable. |
| A revoked token never works again, and a later one does | `REVOKED_FOR_GOOD` and `TOKEN_HAS_ITS_RIGHTS`: at once at each member, at random later, and at the end |
| A token cannot do the operator's work | Only that it makes no token. Submitting and cancelling with one are not judged (`TokensTest`). |
| Copies of the catalog are merged, and that undoes no revocation | Only that the old and damaged disks of a minority undo nothing. No run makes two catalogs (`CatalogHistoryTest`, `MergedCatalogsTest`). |
| A slow node is dropped, and taken back | All rules under `SLOW` and `STUTTER`. `CLUSTER_RECOVERS` demands that it is taken back. Whether it was named in 10 s is only noted, since other faults overlap. |
| On `TERM` a node hands over, and exits within 25 s | All rules, with further faults during the hand-over. It must exit within 35 s. That no work is lost is not judged. |
| The store follows a change of nodes | Only that answers stay right as nodes leave and return. That values are still *found* is not judged (`StoreGrowthTest`). |

## Choices

- **Exports are summed, not kept.** One `aut` file of 1.2e6 states takes about 250 MB. The record keeps sums of hashes, which do not depend on the order of rows or on files.
  Parquet's edges are first put into the words of `aut`, so one sum serves both formats.
- **Independent sources judge the local answers, not each reply.** The reference needs 48 s for a revision of 24,000 states and 190 s for one of 100,000. Replies must equal the local answers
  in every field that it judges, so once for each model is enough. That limits it to six revisions of the night of modes. The night of lines has only its traces replayed there.
- **One process for each model replays in the reference**, no longer one for each trace. Those took most of the four minutes in which the first run's 3,777 traces were judged.
- **A quiet phase comes first.** Only idle nodes help with an export, and in the rush there are none.
- **Revisions with mistakes are sought out.** I had guessed that 40 revisions would hold some. With seed 502 the night of lines had none.
- **Large revisions that take one machine over a minute are left out**, before any fault. With seed 502 two of them had not ended after 11 minutes on a shared core.
  On four threads one was counted in 30 s, and still sought a trace at 150 s. So did 0.4.0, so this is no regression.

## Rules of mine that were wrong

No seed was run again. The records of 502 and 503 were judged again under the first two mended rules, and the three jobs of 505 under the last.

- `replay` exited 3 twice, for a query `EF ...` on 1.2e6 states: the steps hold, and the paths are too many to list. The old rule, made for nights without properties, demanded 0.
  Exit 3 now passes only with that message, and is counted. The answer itself is still compared.
- The oracle refused two traces of a failed `leads to`, which took a switch later than the graph's edge does. The language lets a `leads to` do that. Only such a trace now may.
  The manual had not said that this shows in traces, and now does.
- With seed 503, eight queries and exports were refused because the members' disks were full. That is the documented 429, which the audit had always accepted from the API, and now does from commands.
  That record still has them as errors.
- With seed 505, twelve replies for three jobs had `fair_path_exists` fail in `C0`, and the local check in `C2`. It fails once for the whole model, and names where its trace ends.
  The oracle finds states without a fair path in both, and the traces replay. That field must now equal the end of its own trace. Two checks of one model can so name different configurations for this finding.

## Runs

All on one machine, with eight nodes of one thread on eight cores that other work of the auditor's shared, and all 26 kinds of fault unless a row says otherwise.

| Seed | Product | Faults | Requests | Jobs (complete) | Verdicts of properties | Traces | Queries | Exports | Uses of tokens | Breaches shown | Of those, the product's |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 501, the old audit with its 22 kinds | 0bf5e892 | 100 | 20,834 | 863 (473) | | 3,777 | | | | 0 | 0 |
| 502 | 78fbaec9 | 64 | 15,023 | 577 (321) | 15,234 | 2,127 | 33 | 52 | 2,718 | 3 | 0 |
| 503 | f7ff71dd | 110 | 25,073 | 1,349 (747) | 40,439 | 3,017 | 51 | 81 | 4,882 | 14 | 2 exports gave up |
| 504, with 503's models and 12 kinds, for the new election | 655cb7e3 | 95 | 16,605 | 751 (439) | 22,804 | 2,487 | 32 | 54 | 3,330 | 0 | 0 |
| **505, the frozen code**, 18 minutes of faults | **ea5aebd0** | 118 | 25,835 | 1,234 (626) | 31,628 | 2,798 | 45 | 68 | 5,222 | 16 | 4 exports gave up |

**No run showed a lost job or result, a wrong answer, a wrong export or a revoked token that worked.** Three of the five ended with `FAILED`, for the reasons above and below.
Changes after ea5aebd0 are not covered. The jobs that were not complete were cancelled, stopped by `--fail-fast`, invalid or unbounded. Queries and exports include those that were killed or refused.

In the last run 25 jobs resumed from a checkpoint, 257 reused a configuration, and the leader began 89 merges of old copies. Of ten slowed nodes eight were named within 10 s, and all were taken back.
The slowest recovery took 13 s. The oracle agreed on 197 random models, the reference on 6 revisions, and one of them on 5 exports and all traces. Judging took 7 minutes, and its JVM grew to 20 GB.

Nodes made files for only 9 exports of all runs. So a script apart killed, stopped or sent `TERM` to one of five nodes while they did, seven times each on 655cb7e3 and ea5aebd0.
All 14 exports had the very bytes of a local one. In three the command said that it went on without the node.

## Bugs

- **An export gives up after two explorations** (6 of 255 exports). It exits 3 with "the store is too small for it, or a disk is full", though nodes have room. `GraphLoader` explores at most twice.
  With seed 505, two of four met no full disk: one had wiped and old disks, and one partitions and flipped bits.
  With seed 503, both times the first exploration ran through a partition, and the second just as the members' disks filled. Why the second kept no graph is unknown: with five of eight disks full
  from the start, nine exports of nine succeeded. Nothing was lost or wrong, so it is a known issue. The audit still counts it as a breach.
- A checkpoint whose file is damaged before it is copied is logged as `a checkpoint was not saved: java.util.NoSuchElementException`. Dropping it is right, and only the words are poor.
  That is an inference: it came twice, within 5 s of flipped bits, and `CopiedFiles` would throw that.
