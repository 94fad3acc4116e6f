# Notes in the machine's memory

## The problem

Two bugs had been argued to have no fix: the stall when one of three members is dead and another restarts (KH1), and the only member that starts on an older disk and denies results (KL1).
Both arguments assume that a new process can read nothing but its data folder. Another model saw that most restarts leave the machine up, and that its memory does not go back with a disk.

## The note

Before a member lets anything out, it notes its group, members, term, log end and last committed write in a file on a tmpfs. That is before each reply to Ratis, each call of its own, and each return from a write.
The vote needs no place, since a member never votes again in its floor's term. A note that cannot be written is deleted, and if that fails too the run ends. So a stored note covers all that its run has let out.

A leader notes only what it has synced, which is all that Ratis counts of it. Its log in memory may be longer, and with that a kill under load would look like an older disk.

## As a lower bound

Even a stale note shows that a write was once committed. If the member's copies all lack it, the founder is told of an unusable copy that had it. The rule for damaged copies does the rest:
another member's copy must hold the write, or the operator must accept the loss with `catalog recover`, which also ends all tokens. That holds for any number of members.

The manual's restore empties `DATA`, and so its register of marks. A copy that was put beside an empty register after the noted run was put there on purpose, and the note is erased. So that procedure is unchanged.

## As an upper bound

To count at once, a member must know that it has promised no more than the note says. **The note alone does not show that.** Let B run on another machine, or under another user, namespace or release,
and acknowledge a write with A. A dies, and B returns on the first machine, where disk and note agree. B and C would lose the write.

But that other run needed an admission. A founding closes all members. A survey is answered by a majority without B, and each of those draws a new ticket. So the note also holds the tickets that B has heard.
B goes on only if enough running members to make a majority with it still have those tickets. The two majorities meet in a member other than B, so there was no such run.
Majorities of different lists need not meet, so a witness must have the note's members, and draws a new ticket whenever they change.

The disk must also be intact and not behind the note. This way is taken only while a member is silent and too few run for an election, so nothing changes where the catalog did not stall.

A recovery closes only the members that answer, which this argument [first missed](bugs/breaknote-resumption-undoes-recovery.md). So the note must be under 30 s old, and a recovery first waits that long.

| Option | Judgement |
|---|---|
| The note alone | Loses that write. `ResumptionTest.norDoesAnOlderDiskWithItsNoteAfterARunOnAnotherMachine` fails without the tickets. |
| Keeping the note on disk, with the boot's id | On paper: a volume or container can be rolled back without a boot. |
| `XDG_RUNTIME_DIR` | On paper: it is gone after a logout, and unset under `cron`. |
| Letting members that have all restarted bear each other out | On paper: each of their notes may be stale. Not safe. |

## What is left

- After a restart of the machine, or of a container with its own `/dev/shm`, all is as before. The old arguments hold there.
- A member that is down for 30 s or more does not resume.
- A follower learns of a commit with the leader's next call, so its note may lack the last batch. That matters only if the leader's note is gone, and all older disks lack just that batch. The log's end is no substitute, since it may never have been committed. By reading only.
- While the machine's shared memory is full there may be no note. The log warns once (`NotebookTest`).
- If both survivors of three are down at once, neither has a witness.
- Followers hear each other's tickets every 2 s. One that stops sooner after a new ticket has only the leader as its witness.
- An older disk is not noticed if it is from before the member's first start, or comes with another secret, name, address or path.
- A virtual machine that is put back together with its memory brings its note back. It would bring a running member back just so, which nothing has ever guarded against.
- An old secret still returns with an old connection file. A note could only make the node refuse that file, which the manual's restore puts back.

## Cost

One small file is written and renamed in memory, up to twice a batch on each member. A user's folder holds at most 256 notes of one page each. Two messages between members carry a ticket more.
