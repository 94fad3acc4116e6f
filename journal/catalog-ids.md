# An id for each recovered catalog, and an import that only inserts

## The problem

Four releases patched the rules by which diverged copies of the catalog were ranked and merged. The README of 0.6.0 still listed five groups of losses, and over a dozen tests marked them.
A model that reviewed the design traced them to three decisions:

1. The members started from any disks. If most were copies, the catalog only ended all tokens, and denied the later jobs.
2. Dates ordered the groups, the lists of members, the recoveries, and a grant against a merged revocation.
3. A merge chose the better of two endings, so its outcome depended on the order of the merges.

## The options

Nothing here was timed. The figures for cold starts are the review's, from a script that lists the end states of three members after a power cut, with at most one away and one bad disk.

| Option | Cold starts that serve, and that deny a result, of 93 | Lines | Verdict |
|---|---|---|---|
| As in 0.6.0: all members must answer | 30, 0 | | Kept as the rule for a founding |
| Plain Raft with ids for disks, and writes to every live member | 57, 6 | About 3,200 fewer, by estimate | Not built. Six denials are six too many. |
| A restore draws a new id by itself, at the founding | As 0.6.0 | | Not built. A backup that starts by mistake would then replace the healthy catalog, or stand beside it under one connection file. |
| **Only `catalog recover` draws an id, and a restore needs it** | As 0.6.0 | About 200 more | Built |

The 3,200 lines were not deleted. Of the review's list, 1,356 are the founding, the notes in memory and the witness of an only member. They are what stalls in the six cases, so they stay.
Another 1,133 move a leftover copy to the leader. Without them an operator would have to import by hand, and every power cut leaves such copies. What went is the choice between endings,
`MergedSubmissions`, the votes between clusters' copies, the order of gaps by date, the marks for unconfirmed writes, and the guess from a file's members that a recovery had left a node out.

## The design

- **A founding needs proof.** Each member says whether it still has the very files in which it last acknowledged writes, which `Birthmarks` knew already. If a majority cannot, an acknowledged write may be on none of the disks. The members then wait.
- **A recovery draws an id** (`Lineage`), and names the ids that it replaces. That is a partial order. A node follows an id that replaces its own, so workers and returning members need no new file.
  It treats a rival as silent, and offers it no copy. Only a connection file with the rival's id, or a recovery that meets both, joins two catalogs.
- **The id is in** the label of each copy, the list of members, every call that carries that list, the offers of leftovers, the connection file, and a header of each command's requests. A token's grant names the recovery's gap.
  It is not in the handshake of a link: `catalog recover` must talk to nodes of several ids, and a node changes its id while it runs. A worker's request for a session [got it later](catalog-ids-review.md#the-id-on-links).
- **Within one id, counters order everything.** A group's serial is one more than the founder has seen. A list of members is dated by the group, term and index at which it was issued.
  The first term of a group is still the date in seconds, which only spares the workers a wait.
- **A cluster's first catalog has the empty id.** With an id from `cluster init`, the released way to change the secret would have needed another step, and earlier commands could not read new files.
- **Copies of earlier releases start as their manuals say,** also if they were copied. An upgrade counts as a recovery that has yet to start.
- **An import only inserts.** An open job takes the answer to its own submission. A cancellation or failure is kept beside it, and the job runs on.
- **A revocation counts for its own catalog.** A token must name every revocation of its owner as an earlier one. Those of a copy that lacks one of our gaps are not imported, since it knew none of the tokens that still count. That was [too lax](catalog-ids-review.md#what-was-mended).
- **Tokens expire by the date,** after 90 days by default. The uptime clock of the retention would go back with the disk that the expiry is there for.
- **Folders must agree** in a change of secret or an upgrade from 0.3.0. A vote was right if one folder was foreign and wrong if two were, and the nodes cannot tell those cases apart.

## What it costs

A restore takes one more command. So does the loss of two disks of three, or moving all members to new disks at once: 0.6.0 went on by itself there, and was right only if the best copy happened to be whole.
One outdated folder in a change of secret now needs the operator. A job that was cancelled only on a lost disk runs again, and a result that only another copy has no longer replaces a cancellation.

## Each check, and what breaks it

| Test | The break | Outcome |
|---|---|---|
| `SyncBeforeAcknowledgementTest` | `RaftGate.append` answers `SUCCESS` once the entries are in memory | Fails in 3 s: "a write that only the leader has synced" |
| `OneCallAtATimeTest` | Four threads for Raft's calls, and no lock in `Replica` | Fails |
| `CatalogHistoryTest`, without recoveries | `Founder.mayLackWrites` is never asked | 1 of 8 histories denies jobs; none does with it. `RestoredCatalogTest` has the fixed cases. |

## Wrong guesses

- Ratis's unsafe flush looked like the way to break the sync. The test did fail, but in its set-up, and for a defect of the new code. Only the forged reply showed the assertion itself.
- A new catalog that was copied over a used one was first found in the node's constructor. That read a file, so a disk whose reads hang held up the node's start, and `RecoveryDiskTest` hung. The supervisor finds it now.
- Ending all of an owner's tokens at every imported revocation seemed the safe rule. `TokensTest` has the common case against it: a token is made anew after a restore, and then the later disk is merged.
- The copies of 0.3.0 were first compared after the founder's other filters. A foreign list of one member then filtered the cluster's own copies out, and served.
- A member whose disk was full could not seed a group, so its only copy was imported and deleted. It then counted as an empty disk, and the loss of one other disk stalled the catalog. `CatalogHistoryTest` met that with seed 14.
  A member now keeps its last marked copy until it has caught up, and `AbandonedCopyTest` fails without that.
- Jackson stored a method named `isBeingRecovered` as a field, which no label could read back.

## What was run

- Each of the six releases made a cluster of three on real processes, which this build then took over: in place, and from folders copied with `cp -a`. All results were there, and a later cold start needed no operator. Tokens of 0.5.0 and 0.6.0 worked in place, and ended with a copy.
- On real processes, a sole survivor was recovered, and its former members then served without it. A command with the rewritten file was refused by them. Once both sides ran, one catalog held the jobs of both.
- `CatalogHistoryTest` with seeds 11 to 16, on a machine with two processes for each core: 34 of 36 passed. One failure is the stall above. **The other is not explained:** with seed 11 and notes in memory, the catalog did not serve all jobs within the 30 s after the last fault.
  The logs of four histories were mixed, and show no refusal for most of that time. A lost call for a copy's values waits just 30 s, as it did in 0.6.0, which would fit. The same steps passed in 11 further runs, and so did 23 other histories of promised faults after the fix.

## Tests whose expectation changed

A model other than their author has [checked these](catalog-ids-review.md#the-changed-tests).

| Tests | Was | Is |
|---|---|---|
| Those that restore a backup, or wipe most members: `ChangingMembersTortureTest`, `TokenHistoryTest`, `RestoredCatalogTest`, `MergedCatalogsTest`, `SecondCatalogTest`, `ForeignCopyTest`, `NotedWritesTest`, `GuardTest`, `CatalogTest`, `DamageTest`, `DiskFaultTest`, `IoErrorTest`, `TokensTest`, `LocalClusterTest` | They serve at once | Nobody leads, the test recovers, and the same data is asserted. `CatalogHistory` recovers after its restore, and its files carry the id. |
| `UnavoidableLossTest`, `OlderMembersTest`, `MergedCatalogsTest`: an old disk serves by itself | A copied folder | An image of the whole disk, since a copy now waits. Two replaced members beside an empty disk wait too. |
| `MergedCatalogsTest`, `SeatTest`, `OverruledRecoveryTest` | The later date wins | A recovery wins over its predecessor's later changes. Rivals stay apart until a file or a recovery joins them. |
| `UnknownPastTest`, `ForeignCopyTest` | Most folders outvote another | Nobody leads until it is emptied, and then the same data is asserted |
| `LeftoverImporterTest` (eleven tests went), `MergeHistoryTest` | An answer replaces a cancellation; another submission reopens a job; a cancellation ends one | No stored value of a job changes, in random imports among three catalogs. Every ending is kept, for its whole retention. |
| `TokenLedgerTest` (three went), `RestoredCatalogTest` (one) | Dates order a grant and a merged revocation, and a merged copy's later recovery ends all tokens | A token counts only in the catalog that made it, under any clocks |
| `RestoredCatalogTest`, a new catalog over a used one | Open: the node should refuse to start | It starts, answers no call of the catalog, and names the cause |
| `RepeatedChangeTest`, `RestoredCatalogTest`, `ResumptionTest` | A file shows a recovery by its members | It shows it by its id |

Eight scripts on real processes that came with earlier bugs restore a backup or empty two disks of three, and now wait in their set-up. All eight passed with `catalog recover` added there. `ops-merged-result-expires-with-older-job`
then also needed a retention of 120 s for its 45, since the recovery took the time that it allows.

| Script | Stands in for it here |
|---|---|
| `operator-K7-form-after-lost-disk` | `GuardTest`, a wiped disk; `RestoredCatalogTest`, most members copied or empty |
| `operator-later-disk-after-restore`, `operator-restore-then-older-disk`, `ops-merge-moves-catalog-out-of-reach` | `RestoredCatalogTest`, a disk of the lost history |
| `ops-merge-deletes-copy-with-only-spare`, `ops-merge-ignores-spare-snapshot` | `DamagedLeftoverTest` |
| `ops-merged-jobs-listed-as-newest`, `ops-merged-result-expires-with-older-job` | `LeftoverImporterTest`, on the order of jobs and on their expiry |
