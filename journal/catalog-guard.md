# The catalog and its guard

The floor and the tickets still stand. The restart of all, and all that is said here of second catalogs, gave way to [founding and merging](catalog-founding.md).

Figures are from processes on one busy 32-core machine (load 30 to 58).

## The problem

Raft trusts disks. `GuardTest` shows both losses with members that do the same: with the only sound holder down, an older
disk loses an acknowledged write, and a wiped one loses everything.

## Options

Only the third was built; the first two were dropped on paper.

1. **A restarted member is a new member**, swapped in by a change of membership. Raft then needs no additions, but each
   restart costs a full copy, and a power cut needs a second protocol to pick the copy to go on from.
2. **Hide a restarted member's acknowledgements until it has caught up.** This needs a second match index inside
   Ratis's leader.
3. **A floor.** The member asks the others where they stand, and from then on behaves as if it had promised the most
   that it can have: no vote for a shorter log or in a term that it may have voted in, and no entries from an earlier
   leader. Its acknowledgements are true, so they need no hiding. One rule covers one restart and the restart of all.

A confirmed leader is not quite enough with five members. A vote cast just before a restart can still elect someone
afterwards, while the voter helps the old leader to commit. So a voter hands out a ticket with its replies, votes only
against a ticket from before the election, and draws a new one when it answers a restarted member.

Ratis's calls run over the node links, not gRPC: one port, one authentication, and one place through which every vote and
entry passes. A member loads 1,136 classes of Ratis, and any other node none.

## Where Ratis 3.3.0 does not do what one would assume

| Found by | What | Answer |
|---|---|---|
| A real full disk | A failed write of the term file still replaces it, with an empty one. | The file is rebuilt at each start. |
| A real full disk | An election that cannot store its vote ends for good, and leaves a candidate. | The member starts again from its disk. |
| A test of failed writes | A log that closes never completes the appends that it had queued. | No wait outlasts the run. |
| Random faults | A log that ends before its snapshot is continued after a gap, and refused one restart later. | The files are inspected first. |
| Its source | An entry that could not be written stays in memory, and is acknowledged when it is sent again. | Any failed append ends the run. |
| Its source | Neither a received snapshot nor the names of log files are synced. | Both are, before the acknowledgement. |
| Its source | A torn last entry stops the server, and a power cut can tear one on every member. | The sound part is kept, as an older disk. |
| Its source | A follower's match index never goes back. | It is reset when the follower shows less. |
| Its source | Votes of members with an empty log are ignored. | Their floor makes them safe, so they count. |
| Its source | A leader elected during a change of members skips the joint step. | Members change one at a time. |
| Its source | A pause of 60 s closes the server, and a late wake-up by 300 ms skips an election. | Both limits are raised. |
| Its source | What it reads at a start counts as synced, also what a killed process never synced. Nor does it sync a file that it truncates. | The log is synced at each start, and so is each file that gets a new name. |
| Its source | It refuses a deposed leader's snapshot, but takes over the members that come with it. | The gate refuses it first. |

**The worst wrong guess.** The first version took any failure of Ratis to start as damage, provided that the disk could be
written. After a full disk all three members found empty term files, and all three set their copies aside. Now only a
failed checksum or a hole in the log does that. Any other failure is retried.

**The only member.** It has nobody to ask, so a flipped byte in its log looked like a torn end, and the writes after it
were dropped with a warning. It now notes how far it has acknowledged, in the name of an empty file. That costs a rename
a batch and no sync. A log that ends below the mark stalls the catalog until the operator recovers it. Judging by the
bytes after the damage was not built: it cannot see a file that was cut short.

**A second catalog.** Three ways led to two catalogs that both answered. `SecondCatalogTest` has each.

| Way | Answer | Dropped on paper |
|---|---|---|
| Members return after a recovery that kept none of them. | They ask the nodes of their connection file too, and the leader calls on them. | Surveying them like members: their leader would seem to remove the present ones. |
| A member returns after all the others were replaced. They took its call for that of a fellow, joined with empty copies, and let it lead. | A node that leaves notes how far the log had come, and joins only for a member that has come as far. | Joining only for a leader: a paused one is as stale. |
| A backup of a sole member is restored after others have joined. It elected itself, and they set their copies aside. | A group never shrinks by two, so a group of three knows a group of one for its own past. | Comparing logs: the backup's own election makes its log seem the later one. |

A sole member cannot notice a restored backup, since nothing else knows better. A file's inode would show a copy but not
a disk image, and would take a moved folder for a backup. Its terms now follow the clock, so that it at least numbers no
attempt twice.

## Measured

| What | Result |
|---|---|
| Writes of 200 bytes, 3 members, 1,000 in flight | 21,000 to 59,000 a second after the first second; 2,000 to 5,700 in another run, beside eight fault tests on the same disk |
| The same, one at a time | 15 to 80 a second; 50 to 210 on a memory file system |
| From a killed or paused leader to a new lead, 5 members, each on one core beside two spinning threads | 1.7 to 2.7 s in 8 trials, and no other election |
| Writes resume after a full disk is freed | 1.2 and 2.1 s |
| `TortureTest`, 3 and 5 members, 7 seeds | 3,600 faults, 936 leads and 319,732 acknowledged writes; none lost |

Without the guard, purely random faults took until terms 41 and 81 to fail two runs, and a third had not failed after
280 s. A fault was added that takes away the last sound holder of a write. Without the guard, three of three runs then
failed within their first ten terms.
