# Founding a new group, and merging every other copy

Figures are from 6 cores of a busy 32-core machine (load 16 to 35).

## The problem

Release 0.4.0 resumed one Raft group from whatever disks were there, ranked the histories if they had forked, and set the loser aside. Each mended case had a next one,
and eight ways to lose a result were listed. The last one found had no warning at all: after a restore, a member's later disk was overwritten, since a restore looks like a power cut.

## Options

A model of members, disks and operators compared four rules on 10,000 random histories each. Only the last was built.

| Rule | Loses a surviving result | Stays split |
|---|---|---|
| Ranking, as in 0.4.0 | 1,615 | 0 |
| Ranking, and merging what was set aside | 21 | 0 |
| A new identity at each recovery, merging, never giving way | 19 | 1,152 |
| Never resume a group from disks; found a new one; merge all other copies; the newest list of members wins | 0 | 0 |

On real processes, three cases that each lost 5 of 5 results now lose none: the later disk after a restore, former members with the old connection file, and a recovery beside a majority.

## What the model left out, and what was chosen

| Question | Answer | Dropped |
|---|---|---|
| How do members get the seed? | Each writes it itself. It links its own files of values, and borrows only the values whose length and checksum differ. | The founder seeds, and Raft sends a snapshot: 23 s for 1.3 GB and room for two copies after every power cut. The founder would also have had to be writable. |
| Who founds? | Any member, after a wait that grows with its place in the list. | "The first writable member" needs all to agree on who can write, and a disk that hangs tells nobody. |
| What names the lent copy? | A digest of its contents. | Its folder, which the lender renames in the middle of the loan. Its position, which two forks of an earlier release can share. |
| When is a list issued after `add`? | The leader draws the edition, confirms its lead, and then passes it on. It does so whenever its committed members differ from the list. | On applying the entry: a member that was paused would date old members by the present clock. |
| Does every newer list close a member? | Not one with the same members. | Upgraded disks date the same members differently, and would have stopped a catalog that had a dead member. |
| How does a recovery accept a loss? | The list names the last group whose damage is accepted. | A flag, which would have accepted all later damage too. |
| A damaged log on a member that rejoins | The whole copy is set aside, and deleted once the member has caught up in the same group. | Cutting and saving the damaged files, 70 lines for a rare saving of one transfer. |
| When is a run admitted? | Before it starts, so a run always has a floor. | Starting Ratis first, with states for "not yet", "suspended" and "fenced". |

The current copy always lies in `DATA/catalog/1`. Its Raft group's id holds the founding's serial, so the log's folder tells the group if the label is lost.

## Wrong guesses

- **A member can judge by its last survey whether its group works.** A leader asks only every 2 s. While it added a node, its old answer from that node showed no majority, and it founded a
  new group over its own. A member whose own Ratis has a leader now never founds, and one that loses its leader first drops all answers.
- **Only a file beside a copy can name newer members.** That spared an upgrade a wait, and let two replaced members and an empty disk serve, which an old test caught. An empty member's file counts again, except for lists of early releases.
- **A log's files show what was acknowledged, if the mark is missing.** That held while a mark was missing only on disks of early releases. Now every group starts without one. In long torture runs, a seed that had
  been elected and written nothing lost its snapshot, and its empty log stalled two sound members. Only a write that a copy knew to be committed holds a founding up now.
- **What an inspection found stays true until a run starts.** A file that rotted between two foundings failed every later one, until the node was restarted. Damage now voids all findings.
- **The package would shrink by a fifth.** It went from 8,257 lines to 8,077, of which 717 are the merging that 0.4.0 did not have. The ranking was about 2,300 lines,
  but a founding needs its own timer, polling and bookkeeping of copies, since none of it may wait for a disk or a dead address.

## Tried

`TortureTest` with 25 rounds on 3 and 5 members passed on seeds 3 to 5 once the stall above was mended, and `ChangingMembersTortureTest` with 3 rounds on seeds 2 to 4. Power cuts on loop-mounted disks under five real nodes gave no wrong
answer in 1,421 jobs, and left no copy that counted as damaged.

## Cost

Three members in one process, with 1.3 GB in 260,000 keys, all restarted, three times: a leader after 4.7 to 6.5 s, and all three old copies compared after 12.5 to 17.5 s. One member lagged in the second run, and borrowed what it lacked.
Nearly all of that comparison is needless when an old copy has the seed's digest. Skipping it was not built, since it would be a second way to delete a copy.

## Tests that asserted the old rule

| Gone or changed | Why | What stands in |
|---|---|---|
| `CensusTest`, `GenerationsTest`, `StoredRosterTest` | Ranking, and dating members by the log | `CopySummaryTest`, `SeatTest`, `EarlierLabelsTest`, `MovedMemberTest` |
| `RecoveryFenceTest`, `SupersededCopyTest`, `RecoveryFileTest`, four expected failures of `UnavoidableLossTest`, and the overtaken recovery of `RecoveryDiskTest` | They held a recovery to refuse, or one side to win | `MergedCatalogsTest` and `RecoveryDiskTest`: one catalog, with the writes of both sides, and no copy left |
| Six cases of `OtherReleaseTest` | Which side of an earlier command's mistake wins | One case in six orders, in which both sides' jobs are served |
| `RestoredCatalogTest`: the lost history's writes are absent | The opposite is now promised | They are served |
| "Nothing was set aside", in many tests | Every founding sets copies aside | The writes are read back. `TortureTest` waits until sound disks have no leftover, and its chain of writes is never merged, so it must hold by the founding alone. |
| `ForeignCopyTest`: a member on such a folder counts as down. `UnknownPastTest`: `recover` refuses copies in doubt. | It counts as empty, and copies in doubt are merged | The foreign copy is untouched and unmerged. The catalog's writes are served. |
| `UnknownPastTest`: a foreign folder beside copies of 0.3.0 stalls the start | **Weaker than before.** Nothing tells it from a whole copy after a change of secret, beside disks from before the upgrade. Its newer list wins, and jobs are denied until the merge. Preferring the other list would leave a true copy unmerged. | A known issue. The jobs are served in the end. |
| `DamageTest`: a sole member without its label waits; `damaged-log` is written; a crash while that is cut | It starts by itself, and no damage is cut | The same writes are read back |
| `RecoveryDiskTest`: nothing changes while a member's reads hang; a member without room for the whole catalog is left out | The recovery goes on. A member needs room only for what it lacks. | Its writes are merged once its disk answers |
| `GuardTest` without the guard, `ResumedElectionTest`, undoing a recovery by moving folders, the date of members that changed back | No run starts unadmitted, and no list is dated by the log | The guarded halves of `GuardTest` are as they were |
| `DiskFaultTest`, `IoErrorTest`: faults of a log that is opened again, on a sole member | Only a member that rejoins opens its log again | The same faults on one of three |
