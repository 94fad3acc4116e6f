# Whose a copy is, and how new its members are

The ranking of copies that is described here gave way to [founding and merging](catalog-founding.md).

A dozen losses had three causes: a copy knew neither whose it was nor how new its list of members was; positions were compared across histories; and a copy was
given up on hearsay. Each `bug-*` file has one case. This page has the rules.

## The rules, and what each costs

| Rule | Where | Cost in availability |
|---|---|---|
| A copy holds the digests of the certificates that it has run under. Without one in common, a node is silent. | `Roster`, `Reception`, `Census` | A member on a foreign folder counts as down until the operator empties it. After new credentials, all nodes of the connection file must answer once. |
| The stored members never go back. They are dated by the entry that changed them. | `StoredRoster`, `Membership` | None. Each call carries the caller's standing, a few hundred bytes. |
| Nobody stands until it is admitted and its log has reached its roster. | `Elections` | A sole member leads after a normal election timeout, 1.2 to 2.1 s, where it took 20 ms. |
| After a restart of all, nodes that a connection file names and no copy has seen must answer. | `Survey.silent` | A wait where the file is newer than the disks. If those nodes are gone for good, `recover`. |
| A copy that has gone on without a change of members stops serving, ranks last, and is replaced. | `Copies`, `Surveyor` | A full copy. Until a leader or all present members answer, nothing is served. |
| After a restart of all, terms go on from the clock. | `Survey.termOfAll`, `RaftGate` | A full copy for a disk that has applied a history which a restore cut off. |
| A copy is given up only to a caller that holds a later generation, a confirmed leader that is not stale, or the best copy once all have answered. | `Custody`, `Survey` | In the one case that is ambiguous, a member keeps its copy and waits for the operator. |
| `set-aside` is pruned only after catching up, and never of a copy with writes that the catalog lacks. | `CatalogFolder` | Disk space |

The `group` file is now version 2, and is converted by one atomic write. Earlier releases refuse it with a message. Catalogs that each of the four releases had grown and
changed opened whole on separate processes, with old connection files and three kills during the first starts. So did catalogs that each had recovered onto one member, and their folders, given to a worker of another cluster, left that alone.

## Where this departs from the first plan

- **A set of certificates, not one id.** With one id, a copy that is converted or formed after new credentials would have been foreign to its fellows.
- **The change is dated by a position, not an index,** so that a change after a restore outranks one that the restore cut off.
- **A restore may undo a change of members.** One disk of the lost history would then have stopped the restored catalog. A roster counts as undone if most of its own members have gone on
  without it or hold nothing, which a minority of bad disks cannot cause.
- **No full copy by the distance of terms.** Once terms are unique, a leader's later term at or before the applied index shows a fork exactly.

## Wrong guesses

- Terms in milliseconds would have made every restart unique, but attempts are numbered by the term shifted by 30 bits.
- A recovery puts the terms 1,000 ahead of the clock, so for 17 minutes the clock made nothing unique. The roster now keeps that head start.
- Keeping the roster was not enough for two members. Ratis refuses its vote to a candidate that its log does not name, so a member with an old log and the whole one waited for each other.
  The gate now votes in its place, and keeps the promise in the guard's floor.
- A paused Ratis still turns candidate, and resuming starts no election. Ending the run would have cost seconds after every power cut; a request for its own vote makes it a follower again.

## Still open

- Old disks that are a majority of their own old list serve while all later members are down, unless a connection file names a node that they never knew. That includes a file that names only
  former members that were added again. They give way when a later member returns, and what they acknowledged is set aside with an error.
- A disk from after a recovery supersedes a catalog that was restored to before it. It cannot be told from a recovery beside a majority.
- A copy of another cluster counts as this one's if it descends from a backup of it, or if an earlier release wrote it and it has a member at one of this cluster's names and addresses.
- Terms are unique only as far as the clocks are right, to within the time between two starts.
- An operator who changes the members of a second catalog makes its roster the newest.

## Tests

The tests of each fixed case fail on 22f48e5, with a shim for the changed signatures, and `ChangingMembersTortureTest` does for two of its four sizes. It has since passed with nine seeds, four of them on two cores.
Eight rounds of real power cuts on three members lost none of 1,920 results, and set no copy aside.

`FaultyDisks` later added failed reads, writes and syncs to the seeded test, in Ratis's files too, and made every stop a power cut that zeroes what was not synced. It does not lose names
of files. Back-ported to 22f48e5, the test loses an acknowledged write on five members. Its first form also failed disks while one of three members was down, and expected a leader.
That is the known stall of [one dead and one restart](bugs/operator-K12-one-dead-one-restart.md), which an I/O error can set off too, so the test now starts that member again after the errors.
`ReleasedCatalogsTest` cuts the power at each sync of the first start on each release's catalog.
`DiskFaultTest.aLeaderThatReadsARottedValueGivesWayAndGetsASoundCopy` failed twice on a busy machine. It could damage a file that no snapshot named yet, which a restart simply writes anew. Waiting for any snapshot was not enough, since one is taken in the middle of a large write. It now waits for one that holds the value.

`DiskFaultTest.theOnlyMemberWaitsForTheOperatorAfterLosingTheEndOfItsLog` waited for the damaged member to elect itself, which it no longer does. It now waits for its run to start.
