# Waiting is the default, and one statement ends the wait

This undoes the permits, the witnesses and the growth to five of [0.7.0](restart-permits.md).

## The problem

The catalog tried to keep three goals: any majority writes, it starts by itself without one member, and older images of a minority of disks do no harm.
They exclude each other, and the permits gave up a part of each. That made two losses that 0.6.0 did not have (N1, N2), two new stalls (N29, N30), and plain workers on which the catalog depended.
Testers showed 14 further cases, most of them in the code that kept permits and members fitting each other.

**The cost.** The promises K1 (growth and witnesses), K4 (a start within 60 s without one member) and K5 (witnesses learn of each write) are withdrawn.
A power cut that also kills a member needs a person, and so does a reboot of one of three while another is dead. Three named members outlast one loss at a time, where five grown ones outlasted two.

## The rules

1. Any majority that has kept running writes. A founding by the members needs all of them.
2. `catalog recover --nothing-restored` makes the same founding with a majority. The command itself is the founder, so the operator's word is stored nowhere, and does not count for an image that is put back later.
3. A leader stores a new list of members before anybody hears of it. Before each change it writes into the table which members it wants.
4. A founding issues a new list if another may exist: if it lacks a member, if the table wants other members than the list has, or if an earlier founding has reserved a serial and issued nothing that is known.
   A majority first stores that list's serial, and each seed has the list in its label. So a group serves only once a majority has stored its list.
5. A silent member is replaced in the order that keeps a majority as large as it was. Of three or five it goes first, and to four the stand-in comes first.

They were argued on paper, and then tortured. No model was built: the permit's model had passed while foundings and changes of members, which it left out, had the worst bug.

## Why a majority is enough, given the word

A second change of members waits until a majority has stored the list of the first. So the members differ from the newest list that a majority holds by at most one, and any majority of the one meets any majority of the other.
An acknowledged write is thus on a member that answers. That member counts only with its birthmark, and if its copy can be read to the end that it had acknowledged. The best log among them then has every acknowledged write.
A later group that had a leader was seeded on a majority too, so one of them has its copy.

**That argument had three holes**, which a tester [found on real processes](bugs/tcatalog-doubtful-members-count.md), and which no torture had met. Each took something that is harmless beside all members for proof beside a majority.

## Where this departs from the design that was ordered

| Ordered | Built | Why |
|---|---|---|
| Every founding stores a later list | Only one that may have a rival list does (rule 4) | A replaced member on an old disk starts by itself if its successors are away. With a later list at each of its starts it would come to outrank them, and undo the operator's `replace` when they meet. That would have traded one rollback for another. A note of 0.7.0 does not say what was wanted, so it always counts as a rival. |
| The members outwait the notes by which one resumes | `Close` voids the tickets in the note | A closed member can then never resume, which is what 30 s of waiting would show. The absent members are a minority, and cannot bear each other out. So the command takes seconds. |
| They durably close the old group | That, and the reserved serial | No group is resumed from a disk, so voiding the note is the closing. But a founding that broke off could leave its list on one node only. A later founding without that node must outrank it, so it must know the serial. |
| The upgrade withdraws the permit | The first seed leaves it out | No write of the new release is made while a permit is stored. The witnesses' notes stay on their disks, unread. |
| Remove the dead member first | Only from an odd number | Removing one of four lowers the majority to two, so writes would have fewer copies. Adding a fifth leaves it at three. |
| | A named member that returns is added before its stand-in goes, if all answer | Otherwise the catalog would bear no loss for as long as the copy takes. |
| | A lost stand-in is removed at once, unless that lowers the majority | The named members then start without it. With two stand-ins of five, one stays, and a cold start without it takes the command. |

## If the word is wrong

The new group's serial leaps by 2^32, so the absent member's copy never outranks it. The seed notes how far its source went.
If a copy of the same catalog that turns up later knew a write beyond that to be committed, the merge first notes a gap, which ends all tokens.
Entries that were never committed end nothing: an absent leader often has some, and the word is then right. A revocation among them is merged all the same.

## Who is named

The table's `Appointments` say it, as before. `add`, `replace` and `recover` now return and write only the named members, and the retention goes by them.
A recovery reads the appointments from the best copy, so it needs no change of the list's format, and also works on a backup of 0.7.0. It leaves the stand-ins out, and takes the displaced members that answer.
If only a stand-in is left, the operator must name it in the command.

## Tried

On real processes, on a machine with two to four processes for each core:

| Run | Outcome |
|---|---|
| Power cuts that drop unsynced writes, aimed at `replace`, at stand-ins and at the command itself. A minority then starts late. Three members and five. | 49 cuts and 3,878 jobs: no job denied, no result changed, no token ended or revived. The command refused once, rightly: one of two members was away. |
| Reboots, pauses, cuts, failing syncs, and wiped, older or damaged disks, two at a time | 53 faults and 1,927 jobs, without a breach or a stall |
| A catalog that 0.7.0 had grown: upgraded with four kills meanwhile, without its workers, and from a backup | The named members were left, with all jobs |
| Three members of each of the seven releases, upgraded, and then started without one | The job was there both times |

The command took about 4 s. Neither torture has a damaged or emptied disk together with the command, which is where the tester's three losses lay.

The package did not shrink. The six classes of the permits went, but the command, the reserved serial and the waits for slow disks are new. It had 12,489 lines, 12,381 after the deletion with the command, and has about 12,700 with all mends.
