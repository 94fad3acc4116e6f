# Starting again without one member, and healing the members

## The problem

Under the same script, etcd took writes within a second after a power cut from which four of five members returned, and after a restart of one of three while another was dead.
Reachline 0.6.0 took none in 75 s. Its remedy, `catalog recover`, ends every token. A dead member stayed dead until somebody replaced it.

etcd trusts its disks. The catalog promises more: an older image of a whole disk, which no node can tell from its latest, does no harm on a minority of the members.
Call that minority *f*. A write lies on a majority. If one of its holders is away and *f* are images, three or five members have no holder left, and the others cannot tell that the write existed.

## What cannot be done

Suppose that A, B and E may write while C, D and every worker are off. Then A and B go back to images from the moment at which the others went off, and all but E start.
Every disk is now exactly as after a plain power cut at that moment. So with five members and *f* = 2, one of three things must go:

1. that three members alone may write at any moment,
2. that four of five start by themselves, or
3. that two images do no harm.

Writing to every live member does not help, since C and D are not live. Neither do clocks: the cut may have been long.

## The options

| Option | Verdict |
|---|---|
| Trust the marks of the disks, and go on with any four of five | Not built. It gives up 3, and the model finds its denials. |
| Workers note the latest position when they happen to hear it | Not enough. It only makes those denials rarer. |
| A sixth, or fourth, full member | Safe, since all but one of 2*f* + 2 meet every majority *f* + 1 times. Not built: three members that grow to six stall when all workers are released, and a new member needs seconds and a whole copy. |
| Remove a silent member after a few seconds | Not built. It mends three members only, and every restart would cost a copy of the catalog. |
| **A permit: each write is on *f* + 2 nodes, of which one may be a witness** | Built. It gives up 1 only while the last witness and *f* members are away together. |

## The rule

A `RestartPermit` is a value in the catalog's table. It lists the members, which of them are named, and up to two witnesses. A write then needs *f* + 2 copies.

- While the table holds it, the leader acknowledges a write once that many have synced it. A witness stores only the log's position. A write waits for it only if the members are too few after 20 ms, and it is [told of the others](#a-count-of-the-faults) five times a second.
- The leader writes it, and grants it in a second write. It ends it in two writes as well, as soon as a witness is silent or before a member is removed. A majority is then enough again.
- A founding may lack one member if the best copy shows a granted permit for these members, all others have their own disks, and every witness answers with a position that this copy reaches.

The copies are a majority of the present members and one more, so *f* is any minority of them. A write that all named members have is acknowledged too, if they are at least three, since the loss of all workers at once would otherwise stall a catalog that has grown.
The first version took *f* from the named members alone, which [was too lax](#two-limits-that-had-grown).

**The argument.** The best copy shows the grant, so the first of the two writes was committed, and every later leader has it. Take an acknowledged write after that one.
Either the permit still held, or its withdrawal was acknowledged earlier while it held. So that write or the withdrawal is on *f* + 2 nodes. One is away and *f* are images, so one that answers has it.
If that is a member, the best copy has it too, by Raft's order of logs; and it does not have the withdrawal. If it is a witness, its position is beyond the best copy unless that has it.

The old group cannot go on, since all but one of its members are closed, and it would need three copies. Of three members, the silent one and one that resumes from its note would be a majority,
so there the founder first waits the 30 s for which a note counts. The new group gets a later list of members, which outranks any that only the absent member holds.

**A hole in the first version.** A founding can miss a group that elected a leader and acknowledged nothing, if only the absent member and *f* images had it. After a further power cut that member's copy
could outrank the later group, by its serial. A second reading of the argument found this, and no test. Now a founding without a member raises the serial by 2^32, and has the witnesses store it first. `PowerCutTest` has the case.

**The model** is `RestartPermitModelTest`. It was written after the argument and beside the code, and changed neither. It has elections and lost entries, and no messages. After each acknowledgement in 400 seeded histories,
it tries every absent member with every *f* disks at every earlier state. It finds no denial for ten layouts. It finds some if a majority is enough, if no witness or only one is heard, if an empty disk counts, if no grant is needed, or if the permit is granted or ended in one step.

## Where it still stalls, or could be wrong

- Without a worker on a further machine there is no witness. Three or five named members then need all of them, as before. `UnavoidableLossTest` marks that.
- So does a power cut within the second or two of a change of members, or one from which a witness stays away too. A catalog that has grown cannot start without both of its appointed members.
- The model has one group and fixed members. Foundings and changes of members are only argued, and tortured.
- Three cases of a start without one member [can deny jobs](#two-limits-that-had-grown).

Two of these stalls are new for three named members, and `PowerCutTest` marks both. Neither can be mended without giving up something else.

| Stall | Why |
|---|---|
| The named members do not start without both appointed ones | A, V and W may write while B and C are off. If A then goes back to an image, the three named disks are as after a plain power cut. So either two named members may not fail together, which is the point of five, or one image does harm. |
| A bare majority does not write without its last witness | The silent member and witness may be founding a group with an image of one of the two. |

## What a tester found

A second model read the rule and attacked it.

| Fault | Mend |
|---|---|
| **A wrong answer.** After a recovery on one member, the others returned while it was away, and served the old catalog. They denied the later jobs, although their witness belonged to the new catalog. 0.6.0 had waited. | A witness refuses a catalog that it knows to be replaced. |
| A leader that lost its network just before its power found its witness silent, and logged the end of the permit. Its copy was then the best, so four of five did not start. Two tests failed by chance for that. | It confirms its lead first. A witness that goes down seconds before the members still ends the permit. |
| A witness that got `TERM` beside a bare majority stalled the catalog. | It stays until the leader has ended the permit. |
| When a named member returned, its stand-in on the same machine could stay, and another be removed. A witness could be on a silent member's machine. One image then took two copies. | The member that shares a machine goes first, and no witness is on any member's machine. |

It also ran real processes, each in a network namespace, for ten minutes on each of three layouts: three named members with three workers or one, and five with two.
Clients of every node submitted and read jobs, and made and revoked tokens. The faults were cuts of links in one or both directions, a cut-off leader beside a restart of all others,
power cuts near a replacement, and writes to a bare majority of which one then stayed away and *f* went back to images, also beside a witness with an empty or restored disk.
No job was denied, no result or token lost, and no revoked token worked. Where the witness knew better, the members waited.

## Two limits that had grown

A last reading of the promises found that the permit had widened two limits. A further model then went through the rule, and found a third widening that no page named.

| Case | 0.6.0 | First version | Now |
|---|---|---|---|
| Three named members have grown to five. Any two disks go back to images, even the two workers', and a third member stays away. | Right: workers held nothing | Denied | Waits. A write has four copies, and a grown catalog has witnesses. |
| Four or six named members. Half of their disks go back, and one member stays away. | Waits | Denied, since a majority counted as enough copies | Waits |
| A grown catalog is recovered on one member. The others return and cannot reach it. | Waits | Two catalogs: there was no witness to object | Waits, if a witness was up at the recovery |
| The same with a witness that was up, in the 30 s before it next asked the members | Waits | Two catalogs | Waits. The recovery's founder tells the witnesses, and voids their notes, before the new catalog starts. |

`GrownCatalogTest` has the first and the last two, and the model the second. Each of the two tests leads at once, without the job, if its part of the mend is taken out.

**What is left** are three cases, whose faults are [counted below](#a-count-of-the-faults). In each, every node that acts sees exactly what it sees in a case where it must act. Each has a test that is marked as a known issue.

| Case | It looks the same as | 0.6.0 |
|---|---|---|
| The named members write after all workers are lost. Two of them go back to images from that moment, and the third stays away. | A power cut at that moment, after which four of five must start | Waited for the third. But the same two images denied jobs, with nobody away, whenever the third had lagged. |
| A bare majority and the witness write. One of those members stays away, and the others and the witness go back to images from just before. | The same | Waited |
| One member is recovered while all other members and witnesses are down. They all return, and cannot reach it. | For the one, the loss of the others, where a recovery must work. For the others, a power cut that the one has not survived. No message passes between the two sides. | Waited, unless the recovery had gone on from a backup and met no member. Then it had two catalogs as well. |

So the last two are the price of starting without one member at all. No number of copies mends the second: as long as a bare majority may write, the nodes that know of that write can be put back.
They go only if a power cut needs every member again, or, one each, if a majority may no longer write and a sole survivor no longer be recovered. The second takes four faults at once, or six with five members. The third takes an operator who gives up machines that then return with the old connection file.

| Rejected | Why |
|---|---|
| A recovery on one member needs a further option | The command already says that the others are gone. The option would be typed, and change nothing. |
| Four copies without the exception for the named members | The loss of all workers would stall the catalog, which it never did. |
| No growth to five | It mends only the first case, which 0.6.0 had too. |

**With just five machines** a grown catalog has no witness. It could keep three copies and the wider limit, or need all five after a power cut, or need four members for a write. It does the last,
and the leader ends the permit once a member's calls have failed for 1.2 s. So two losses stall it only if they come within about that time, or 4 s where calls time out, and one is a named member. That stall is new, and has a marked test.

**The other limits** were compared with the known issues of 0.6.0, row by row. Each was there, as wide or wider, but for a token that outlasts its expiry under a slow clock: those tokens never expired.

## A second reading of the hand-over

- A witness that got `TERM` while it was being made a member was not released, since the leader looked at nothing during a change of members. That is just when a bare majority depends on it. It looks now, and `PowerCutTest` has the case.
- A worker that missed one call of 2 s was passed over for a minute, as a witness and as a member. It is now passed over for 5 s, and twice as long each further time.
- The test of the reserved serial fails if the founder ignores the witnesses' reply.
- `catalog recover` now reads the permit as a founder does. If nothing objects, it says that the members are about to start, and waits up to a minute for that.

On real processes, a recovery 6 s after a power cut waited 17 s, changed nothing, and kept the tokens. After a recovery on one member of a grown catalog, the other four and the witness took no write in 45 s with the old connection file, and all then served the recovered job.
With just five machines, four started 28 s after a power cut, two named members could be lost 3 s apart, and both workers at once.

**Two tests of power cuts had each timed out once** on a busy machine. Neither failed in nine runs beside 6 or 14 busy loops on two cores, so their causes are inferred. One failed before the leader confirmed its lead, see [above](#what-a-tester-found).
The other waits 60 s for two workers to be appointed, which one failed attempt and the minute of being passed over would explain. The tests that take backups in turn now also wait until the members and witnesses are as before.

## A count of the faults

A further model, which wrote none of this, read the rule and counted what each denial takes. It found two denials that took only a single image.

| Denial | Mend |
|---|---|
| **A new leader served what it had inherited without the permit's copies.** A write is on a bare majority, and waits for a silent witness until the lead ends. The next leader then showed that result, or answered the repeated submission, since neither needs a write. The two silent nodes and one image could start without it. On real processes, with a member and the witness paused, the repeat got its id after 38 s. | A leader serves only once its lead is confirmed, which is a write under the permit. That runs beside the search for leftover copies. |
| **"All named members" could be one or two,** for some seconds after the operator removes members from a grown catalog. One image and one absence then took all copies. The model finds that once it has those layouts. | That exception needs three named members. |

The torture tests missed the first, since they read only through a confirmed lead. The model has no readers at all.

In the next table, each of these is one fault: the power cut, a recovery, an image, a node that misses the write, and a member that stays away. The counts are reasoned from the code of both releases.

| Case | The smallest set that denies | Faults | 0.6.0 under that set | The smallest set that denied in 0.6.0 | Decision |
|---|---|---|---|---|---|
| Images of most named members, as it was | Three members and a witness: the cut, two images, and the third away. Nobody need miss the write, since no witness was asked. | 4, or 6 with five named | Waited | The cut, two images, and the third misses the write: 4, or 6 with five | **Closed**, see below |
| The same, now | Those, and every witness misses the write | 5, or 7 | Waited | The same | Stays |
| The same, grown to five | The cut, two images, the third away, and both appointed members and every witness miss the write | 7, or 6 on five machines | Waited | 4 | Stays |
| Images of a witness and a minority | The cut, a member that misses the write, images of another and of the witness, and the third away | 5, or 7 with five members | Waited | 4, or 6 | Stays |
| A recovery that no witness hears of | Two members and the witness miss the recovery, and return while the recovered one is away | 5, or more with five members | Waited | A recovery while two members are only cut off: 3 | Stays |
| The same, on two members of three | The third and the witness miss the recovery. After a cut, one of the two is an image from before, and the other away. | 6 | Waited | 3 | Stays. No page had named it. |

The first row is the likely one: an operator puts last night's snapshots of all members back, and one does not start. The earlier reading had taken it to need the loss of all workers.
The leader asked its witnesses five times a second whether they live. That call now carries the log's position, so no write waits longer, and the members wait in that case as they did in 0.6.0.
It costs each witness up to ten small syncs a second. It also shows a witness whose disk hangs or is full, which had stayed in the permit until a bare majority needed it, and then stalled the catalog.
A witness whose two syncs take over 2 s now ends the permit until another is enrolled. The witnesses are not told while a member is being added.

So each denial that is left takes at least one fault more than one of 0.6.0, and either two images or a recovery.

## Healing

`MemberPlan` says which node to add or remove next, and `Healer` does that with the operator's own steps. A member that is silent for 30 s is replaced by a worker on another machine.

| Choice | Why |
|---|---|
| A named member gets its place back | Connection files, firewalls and backups stay right, and the catalog does not drift onto machines that are taken away without notice. |
| One member never grows, and three grow to five, not four | The named members then stay a majority, so all workers may go at once. |
| An appointed member is removed when it gets `TERM`, even if all nodes do | The first design left the members alone while the whole cluster stopped. The named ones could then not start without the workers, as they can in 0.6.0. |
| Commands keep what they learn in the user's cache | A token's holder has no links, and the connection file may be read-only. Nothing is learned through a proxy, since a node's own address may be anybody's there. |

## Measured

Real processes on a machine with more than a process for each core, one run each. The time is from the start of the nodes to the first acknowledged job.

| Fault | 0.6.0 | Now |
|---|---|---|
| Power cut; four of five named members and a worker return | No write in 75 s | 17 s |
| The same, with three named members that have grown to five | No write in 75 s, with two of three | 20 s |
| One of three is dead, and another's machine restarts | No write in 75 s | 35 s |
| One of three is dead, and another is down for 35 s | No write in 75 s | 36 s |
| All three named members are lost, one and then two | A stall | Replaced after 28 s and 33 s. A token's file with only those three still worked. They had their places back 21 s after they started. |
| `TERM` to all eight nodes; then only the named members start | | The stop took 5 s, and the start 12 s |

etcd takes under 1 s in the first four. Here 10 s, or 30 s for three members, are the wait for the absent member, and most of the rest is the start of the processes.

`HealingTortureTest` passed three rounds with each of two seeds, with at least 16 additions and 12 removals of members. Its first version had its faults so close together that the leader added one member in all, and was changed for that.

## A reading and an attack after the last mends

A model that wrote none of this read the confirmed lead, the three named members, the calls to the witnesses and the takeover. It found no further denial.

It then ran real processes, each on an ext4 disk of its own that loses all unsynced writes at a cut. An image was a copy of the whole disk. Two clients submitted and cancelled jobs through every node, and a third read them.
The layouts were three named members with one worker or three, and five with two. The machine had three processes for each core.

| Fault | Rounds | Outcome |
|---|---|---|
| A power cut, and one member stays away | 6 | Four of five served after 20 to 30 s, and two of three after 43 and 45 s. |
| A minority is paused, and some or all workers. After a cut, one of the other members stays away and *f* disks are images. | 12 | Seven started with every job, and five waited. |
| All members but one are images, and that one stays away | 5 | All waited for it. |
| A member is replaced, and returns as an image in a cut from which another stays away | 6 | Four started with every job. The two without a witness waited. |
| Three leaders in a row are paused, and each is asked as it wakes | 6 | The third's successor took a job after 2.4 to 3.3 s. |
| A disk is wiped, with or without a cut of all | 6 | It caught up. |
| Workers are drained, killed and wiped, appointed members among them | 7 | The next job was taken within 0.6 s. |

None of 3,537 jobs was denied, and no result changed. A token stayed valid, and a revoked one ended. The build before the witnesses were told of every write denied jobs in its first round of the third kind.

Twice, a member that had missed five jobs was recovered alone. The others took no write in 55 s without it, and once all were up, every result was as it had been shown.
