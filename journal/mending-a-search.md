# Mending a search

## The problem

A fault sent all owners of a search back to its checkpoint. A model that tested release 0.6.0 under load killed or paused one of six nodes every 30 s. A loop of pallets with 3.24e10 states,
which takes 236 s when calm, then never ended: noticing the fault took up to 8 s and the reload 8 to 17 s, which left no time to get further and save again.

## What happens now

A fault still ends the attempt, but its workers keep their tables for 20 s (`WorkerThread`). The next attempt musters them. Each says which shards it holds and how many batches it has sent and received.

1. **Flush.** The survivors send again what did not arrive, from a window of their last 16 MB of batches, and then what was outgoing.
2. **Deal.** Shards that no survivor holds whole get new owners.
3. **Load.** They get what they held in the last checkpoint, if that can be read at once.
4. **Refire.** Every owner fires the steps of its visited states again, and sends on the successors that lie in the lost shards. After a load, it [reads them from a log](#the-log-of-sent-batches) if it can, and else leaves out the markings that have not changed since that checkpoint.
5. The entries are added again, and the search goes on.

Each step ends at a consistent cut. Nothing is expanded, moved or saved in between.

## Why it is sound

A search is right if, at every cut, (a) each held state is reachable, (b) the entries are held, and (c) each successor of a visited state is held by its owner, as visited or pending.
Then an empty frontier means that the visited states are just the reachable ones. A repair adds only successors, entries and states of a checkpoint, so (a) stays. Step 5 gives (b). For (c), take a visited state s and its successor t.

| s | t | Why t is held |
|---|---|---|
| Kept | Kept | t was in a table, in s's owner's outbox, or in a numbered batch. The flush delivers the last two. If a sender's window no longer has a missing batch, that sender counts as lost. |
| Kept | Lost | The refiring sends it. If s has not changed since the loaded checkpoint, (c) held for it there, so t was loaded. |
| Loaded | Lost | (c) held in the checkpoint, and all lost shards come from the same one. |
| Loaded | Kept | t was in the checkpoint, and the kept shards contain that. `SearchPast.contained` lists the checkpoints of which this is true. A repair without one empties the list. |

**Which shards are kept.** An owner holds a shard whole from the first order to expand in an epoch, since that follows a cut at which all moves, loads and repairs had ended. One survivor that has had the order proves it for all.
Without that proof, an owner keeps only the shards that it had before the epoch too, and drops the rest. Nothing was expanded in such an epoch, so no flush is needed.
That one rule covers a loss during a move and a second loss in mid-repair. Tables of an older start, such as those of a node that was paused, are dismissed.

**Counts.** Sets were already counted by group of shards, and a group whose sum does not match its table is counted again at the end. Words and packed states were counted by the owner that expanded them.
Their refiring computes every step anyway, so it counts each held state anew. Sums by shard would have cost every calm search a write for each state, and could not follow a change of the shard function.

**Goals.** A state may have met a goal with an owner that is now lost, and have moved since. So each new map carries all sightings so far, and every owner reports them at a muster. A loaded checkpoint brings its own.

**Hints.** The first design overlooked these. A packed state skips a step because its predecessor takes it (`Hints`), and that proof needs predecessors to be older than their successors.
A lost predecessor could be found again *from* its successor, and each would leave the step to the other. So the repair expands all states of the lost shards without hints, until those shards are closed.
By induction on the time of first insertion, every state that was ever stored is then back, and the remade ones rely on no predecessor. `PackedRepairTest` shows the cycle: with hints in the lost shards, it finds 64 states of 512.

## Options

| Option | Verdict |
|---|---|
| Repair within the attempt | Quicker by a few milliseconds, but it cannot outlast the coordinator, which is one loss in six on six nodes. It also needs a second way through the scheduler. |
| Log all batches since the checkpoint, and replay them | It needs no code for each kind of table. But a move breaks it until the next checkpoint, and every calm search pays for the log. Rejected at first, [wrongly](#the-log-of-sent-batches). |
| Refire into the shards of every owner that lacks a batch | At a fault nearly all pairs have a batch in flight, so this is a whole further search. The window replaces it. |
| Place the copies of a checkpoint so that 20 losses of 400 spare it | Two copies cannot. With the tables kept, such a loss costs the 20 shares and one pass, whatever becomes of the checkpoint. Not changed. |

## What it gains

Six local nodes of one thread search the loop of pallets, and one is killed, or paused for 10 s, every 30 s. The goal was 1.5 times the calm 236 s, and **it was missed**.
Each row is one run with the same faults, on 32 cores under a load of 35 to 100. So the rows compare only roughly with each other, and not with the calm run.

| Variant | Seconds of each repair | How far it got, of 3.24e10 states |
|---|---|---|
| Refire only | 4, 3, 14, 12, over 30 | 2.80e10 at 300 s, and no further. Blame then confined it. |
| And load the lost shards from the checkpoint | 5, 7, 24, 21 | 2.82e10 at 390 s |
| And refire only what changed since; newcomers take the lost shards (kept) | 3, 4, 5, over 22, 6, 10, 7, 9, 13, 10, 16 | 2.72e10 and still advancing at 422 s, when I stopped it |
| Deal the lost shards to all owners instead (dropped) | 2, 2, 17, 9, 23 | Stuck at 2.99e10. The later moves to newcomers took 4 to 13 s, and left no time to save. |

A smaller loop, of 1.18e10 states, ended with exact counts after 147 s and four faults, by the first variant. Release 0.6.0 took 71 s for it when calm, under a lighter load.

Four costs remain. One newcomer loads a fifth of all states alone. A paused process is noticed only after 8 s. A move marks whole groups as changed, so the next repair refires them all. And a checkpoint holds 2 to 5 s after it is taken.

## What the simulation found

`RepairTest` loses any node, half of all batches, a second node in mid-repair and files of the checkpoint, for diagrams, zones, words and packed states. `SimulationTest` now musters after each of its faults.
The first version gave wrong counts on 4 of 96 seeds. Its owners dropped all but lost shards' states until they first expanded, and a quicker owner's ordinary successors arrived before that. The filter now applies only to what is refired or loaded.

## A second reading

A model that had not written the repair checked the argument above against the code, for each kind of table and each moment of a fault. The argument holds. The code departed from it in two places, both only where lost shards are loaded from a checkpoint.

| What was wrong | How it showed | Mend |
|---|---|---|
| A move marked only the shards that an owner gained as changed. If owners left their rounds and came back to them, a marking could grow with another owner and return to a shard number that its first owner had kept throughout. It was then not fired again. | **A wrong count**: 313,555 to 323,314 states for 334,385, in `MarkingHandoverTest`. It needs two changes of the shard function since the checkpoint, and then a loss. | Such a move marks all groups. |
| A checkpoint says which owner's files have which shards. One that was saved on disk said so by the numbers of its own function, and a repair read them as those of the hash. It could skip files that it needed. | By reading. 38 simulated searches did not show it, since lost shards of a small group meet every owner's numbers. | Such a checkpoint has no index. |

It then broke the repair on purpose, one line at a time, and ran the part of `RepairTest` that is meant for that line.

| Left out | Noticed at first | Noticed now by |
|---|---|---|
| Sending batches again | Yes: the test did not end within 45 s | |
| Counting a sender with a gap as lost | Yes | |
| Expanding without hints | No. The simulated tasks were so small that their states had **no hints at all**. | `PackedRepairTest`. `RepairTest` has a kind with hints too. |
| An owner's own sightings; those of the map; those of the checkpoint | No, three times. Many states met each goal. | `aFindingOutlastsTheNodeThatMadeIt`, whose findings have one marking each |
| Marking gained groups as changed | No | `MarkingHandoverTest` |
| Asking whether the survivors contain the checkpoint | No | `RepairPlanTest` |

Four local processes then searched with diagrams, words, zones and packed states, of 3e5 to 4e7 states, while one to three were killed or paused for 10 s. States, edges and findings were those of the calm runs. Four of the faults led to a repair, none of them from a checkpoint.

`RepairTest` gave no wrong answer on 24 further seeds. On two of them, a suspended search did not go on with tables, which its test expects. The only owner was the node that left. The test now allows just that, and runs both seeds.

**A saved composition** was only read. Its key is the whole task. Its pieces are named by their digest, so two saves cannot mix. A partial count only adds reachable starting points, and a level that no longer fits is computed again.
A complete count is trusted as it is. So a release that changes what a level's values mean, or mends a wrong count, must raise the number in its key.

## What still goes back to the checkpoint

- A search on disk, and one that was loaded from a kept graph. So does one that judges properties after a search of words, or with a team of threads.
- An untimed search whose checkpoint has a third more states than its survivors. Its log cannot be loaded by shard.

## Smaller mends

- **Blame.** Two losses under one search confined it to the nodes that are no members, which cost it half of its tables. The first four losses that hit other jobs too, or a group, no longer confine or pause it, and a search that gets
  beyond all earlier attempts is cleared without a checkpoint. My first try left those losses out of the record. Three tests then failed, since a flapping node was no longer shunned, and work that ends its nodes no longer given up.
  A job's driver was still suspected after two losses. One that has only waited for its tasks for 15 s now gets the same four.
- **Dead holders.** Each attempt waited anew for the holders of a checkpoint. The leader now says for how long each node has been away, and that counts as waiting.
- **The rehash near the end.** An untimed search takes a new shard function only if its group grows by half, or if it stores at most 16 states for each pending one.
  That was not enough: a move between the same owners still stopped Kanban 8 for 2 s of 13, at 97% of its states. So a group is no longer balanced anew while its frontier has lately fallen below half of its greatest width. The longest stand in six searches was then 0.6 s.
  Six were too few: another model saw a stand of 1.7 to 1.9 s, at 99% or more, in 3 of 37 searches. The log of one showed a move of 2.1 s. A slow node had drawn the tail out to over 40% of the search's time, so the frontier counted as staying narrow.
  Each further halving now starts that time again (`FrontierTrend`). The longest stand in 45 further searches, on a busier machine, was 0.7 s.
- **A search that seemed to start anew on an overloaded machine.** By reading, a lone node spaced its checkpoints by 60 times the cost of the last. A first one that took 0.35 s thus put the second beyond 20 s. They now risk two thirds of the work at most. I did not reproduce the failure.
- **Lending** of words between owners is gone. It had gained nothing in two trials, and lent states had no owner that could fire them again.

Another model read the change to `judgingEndsWithinTheHourOnLittleCredit`. The new test is stricter on time, but has no faults, so it is not as strict.
The old case is therefore back beside it, with its seed, faults and limit, as a known issue.

## A floor that had moved

`SimulationTest` at first required resent batches in 2% of its runs. That floor gave way to one in `RepairTest`, which loses batches on purpose. A model that wrote neither counted: 11 of the 1,200 random runs resend, and 26 of the 48 deliberate ones, at least two of each kind.
So the path is run as often as was asked. But **the move was not as strict,** since nothing held it beside the other random faults any more. `SimulationTest` again requires 5 such runs, which is half of what is seen, as for its other floors.

## The log of sent batches

With zones, the loop of 3.24e10 states takes 13 s on six nodes, and meets no fault. So all figures from here on force `--method diagrams` for it, and add two giants on zones as long searches of the kind that real plants have.

A profile of six nodes under faults had 4,220 samples in expanding, 1,860 in writing checkpoints, 670 in refiring, and 60 in loading. I had expected the load to lead. But refiring computes the images of *whole* visited sets, and took up to 13 s of one repair.
All mail of a search of 70 s was only 225 MB. So each owner of sets now keeps what it has sent since its last two checkpoints (`SenderLog`), and all logs of a node take at most an eighth of its free memory.
In a repair it reads its own batches for the lost shards, and routes them under the new map. That needs no new message, and each owner decides alone whether its log will do.

It is sound where an owner has itself expanded all that it has gained since the checkpoint, and has given no shard away. Each successor is then in the log or in its own tables.
Shards that it gained in a repair come from that checkpoint, so they do no harm. A move ends the log, and refiring remains for that case. `SenderLogTest` mixes checkpoints, moves and repairs at random.

| Change | What showed the need | Gain, from single runs |
|---|---|---|
| The log | Refiring took 2.3, 13.4 and 5.4 s | 0.2 to 3 s for diagrams, and 0.5 to 7 s for zones |
| After a fault, a move begins with a checkpoint, which all owners then note | A fault 3 s after a move refired for 24 s | Not measured alone |
| Checkpoints after a repair by Young's rule, with the time before the fault counted | Each attempt began anew, and held for 3 s in every 8 to 10 | One in 17 to 35 s. The part redone, 0.4, is an estimate. |
| No move soon after a repair | Moves of 3 to 17 s followed most repairs | Not measured alone |
| A paused process is awaited for 8 s more for each GiB that it holds, from 256 MiB on | A pause of 10 s cost 8 s and a repair of 12 to 24 s | It costs the 10 s |
| No owner takes more than half of a heavy owner's shards | One newcomer loaded and replayed for 17 s, and then caught up alone | Vehicles took 184 s before and 145 and 154 s after, on other machines |
| Caches of diagrams grow during an operation | See below | The loop ends |

**Noticing a pause in 2 to 3 s** was considered and not built. With repairs of 5 to 11 s it gains nothing on a pause of 10 s, and from outside a long collection looks the same. A process that never wakes now costs up to 12 s more.
At first small holdings counted too, as in the runs below. That broke the 8.3 s that `SchedulingTest` allows, which other models noticed.

**Who loads.** A small model of five owners, with a fault every 30 s, gave the part of the calm speed that is left. The columns are the most that one owner takes of a lost one's shards. The lightest are served first.

| One node would load all in | All | Half | An equal part |
|---|---|---|---|
| 36 s | 0.76 | 0.76 | 0.56 |
| 80 s | 0.47 | 0.63 | 0.52 |
| 200 s | 0 | 0.29 | 0.43 |

Equal parts lose since newcomers never fill. That is why they had failed before.

**The loop's real obstacle was no fault.** Near 2.9e10 states an owner ran out of memory in five of seven runs, calm ones too. The search then went back to its checkpoint, in equal parts, on which it hardly got further. I have no trace of such a failure, so the cause is inferred from the peaks below.
The caches of diagram operations are sized by the operations before. After small ones they have 1,024 entries, and a large one then computes each result again and again, and makes equal nodes each time.
They now grow when they are overrun. In one calm local run of each, young nodes peaked at 1,820 MB before and 1,230 MB after, and passed 500 MB nine times before and twice after. Growth then began sooner still, and none of seven runs on machines ran out.

**Judging** frees the tables, but keeps every marking with its set. After a fault an owner puts those back, and the search is repaired as if it had just been counted. The property at hand still starts again.
A group on disk does not do this, and goes back to its checkpoint. The slow seed of `journal/bugs/slow-simulated-judging.md` now ends in time, but only since its faults leave it two nodes.

## A second reading of the log

A model that had not written the log or `turnForward` read both, and found no way to a wrong answer. The log of an owner may stand in for refiring from a checkpoint K if
**each successor of a state that the owner has visited, and that K does not have as visited, is in the log or in the owner's own shards.**

| Case | Why that holds, or the log is not used |
|---|---|
| The log was cut for memory | It drops whole periods, the oldest first, and logs nothing more until the next checkpoint if that was the last. An owner with too few periods refires. |
| The owner gave shards away, or the shard function changed | Successors that it kept for itself have left. The log ends. |
| A move gave it shards | Another owner has sent their successors. The log ends at the next map or checkpoint, and one of those comes before any use. |
| It took no part in a move | Each stream has the shards that its receiver then had, and is routed again under the new map. |
| A repair gave it shards | They came from K, so it has itself expanded all that is newer. The log then no longer vouches for anything before K. |
| A second loss in mid-repair | An owner drops what it had gained, which ends its log. The others have expanded and logged nothing since. |
| Batches were lost or doubled | A batch is logged when it is written, whatever becomes of it. Adding a set twice changes nothing. |
| A checkpoint was noted but not committed | Periods are counted by the checkpoints that the owner has noted, and K is looked up among those. One that is not there means refiring everything. |
| A checkpoint before a move (`Match`) | Nothing is expanded between the two, so each owner's new shards hold just what K does. An owner that has not heard the order falls under the rows above. |
| A paused node returns | Its tables are of an older start, and are dismissed with their log. |
| A turn to words, zones or disk | That is a new start with new tables. Words and searches on disk have no log. |
| A rolling upgrade | Logs and tables live in one process, and a group has one build. The checkpoint's format has not changed. |

**Judging** changes no visited set, and each collection keeps them all. `turnForward` puts exactly those back, and the links and sightings are still those of the count, at whose cut nothing was in flight.
If it runs out of memory, the owner counts as lost.

| What was wrong | How it showed | Mend |
|---|---|---|
| Each owner took an eighth of the *node's* free memory. The log is accounted, but nothing else can reclaim it, not even judging. | 32 owners took 79% of it. | Each gets a part of that eighth, by what it holds. |
| After a repair from K, the log still vouched for the checkpoint before K. | Wrong counts on 4 of 16 seeds, where a test drives the owners. The coordinator never asks for that, since it forgets the earlier checkpoints, but no test said so. | A repair cuts the log at K. |
| A silent node's port was asked once. | A machine that died or was cut off while its process stood still was awaited for up to 20 s. | It is asked every 2 s. |

It then broke 17 lines on purpose, one at a time, and ran the tests that are meant for each. They noticed 11. Four more are noticed now: a gain by a move before a checkpoint, streams that outlast a map, one reader for the log and the mail, and a collection in mid-replay.
Ending the log at a change of the shard function is redundant, since that counts as a gain. **No test notices** if an owner keeps its links' sets when it turns backward.

Five local nodes then counted 1.1e7 states and judged seven properties, on diagrams and on zones, with two kills and a pause of 10 s while judging. In one run of each, all three were repaired from the survivors' tables.
Another on zones had shrunk to one owner and lost that. It went back to its checkpoint at each later fault too, probably since that had another shard function.
Counts, verdicts and values were those of the calm runs. Traces may take independent steps in another order, and those that were compared replay. The simulation gave no wrong answer on 500 further seeds, nor `RepairTest` on 16.
On those seeds two floors on coverage were missed: moves in rounds came in 4% of the runs for 5%, and 6 of 16 packed searches with lost batches were repaired, for 8.

**Is the longer wait ever worse?** Yes, for a process that does not wake in time: it costs up to 12 s more, to every job on that node, and the repair still follows. A dead or cut-off machine answers no probe, and is given up after 3.3 s whatever it holds.

## On separate machines

The question for them: does a long search end within 1.5 times its calm time where copies cross real links, a killed node's files are on a disk of its own, and no other work shares the cores?
Each figure is one run on six machines of its own, of which one is killed or paused for 10 s every 30 s. Machines differ by up to twice, so a ratio is good to about a third. Every count was exact.

| Seconds | Calm | Under faults | Ratio |
|---|---|---|---|
| The loop on diagrams, before these changes, one core | | 2.0e10 states at 470 s | |
| With the log but without growing caches | 369, and one unfinished at 470 | Two unfinished at 470 | |
| With all, one core and 2.3 GB | 389 | 540 | 1.4 |
| With all, one thread of two cores | 203 | 417; 405 with other faults | 2.0 |
| Vehicles on zones | 72; 97 | 145; 154 | 1.5 to 2.1 |
| Pallets of 2e9 on zones | 112; 121 | 186 with one loader; 242 | 1.6; 2.0 |
| The loop on twelve, of whose nine workers a third are replaced each minute | 202 | 258 | 1.3 |

So every search ends now, but **1.5 is mostly missed.** Of each 30 s, a pause takes 10, and a kill 5 to 11, or 3 more if it hits the leader. A checkpoint holds for 3 to 5 s. A returning node stays idle until the next fault, since a move would cost more than it gains, so the group has one owner fewer.
A fault that costs 10 s of every 30 makes a ratio of 1.5 by itself. To get below that, a repair must take under 5 s, and that needs sets that are written and read three times as fast.
The last change to the spacing, which saves at once after a repair that had to refire, came after these runs.

### Untimed searches, and slow machines

Kanban 10 with `--spread`, on one-core machines that had warmed up for under a minute:

| Machines | Target | Undisturbed | With a member that was named as slow |
|---|---|---|---|
| 16 | 30 | 33 | Over 60, twice |
| 32 | 19 | 18, 25 | 44 |
| 64 | 10 | 13, 25 | 58 |
| 128 | 7 | 33, the cluster's first job | Over 60 |

- **Dropping a slow member cost far more than bearing it.** An untimed repair goes through all states, and took 9 to 32 s. The spells lasted 2 to 7 s, and most were at 35 to 40% of the usual speed. A group that would have to stop now bears a third of the speed or more for 10 s.
- **A wrong guess.** Two runs lost 10 s to a new shard function between the same owners. So I allowed that only with at most 4 stored states for each pending one, for 16. Four of five runs on 32 and 64 machines then sent 11 GB, for 1 to 2, and took 25 to 47 s.
  They had probably kept the first function, which hashes all bits. It went back to 16. The first function should be chosen before the search is large, whatever that ratio.
- A silent machine of 128 was not tried. By these repairs it costs about 3 s to notice and 9 to 11 s to mend, against a target of 6.

[A later entry](scaling-untimed-searches.md) has the causes of these figures, and their mends.

## Taking back three exceptions

The work above had weakened the promise on lost nodes in two places, and excused two tests. All four are undone.

| Exception | What was found | Now |
|---|---|---|
| A paused node was awaited for up to 20 s | It saved a repair after a pause of 10 s, but cost every job on a node that never woke. | It is given up after 8 s again. |
| A search "that has divided its states anew" went back to its checkpoint | That cause was inferred, and **wrong**: zones have one function. After a restore, the coordinator noted that the tables contain the checkpoint, but the owners heard of that only with the next map. So the next repair could not load from it. | The owners are told at once. A checkpoint of another function or encoding serves too: all its files are read. `RepairTest` has both. |
| `RepairTest` excused a suspended search whose only owner left | No table stays then, so none can be kept. | The test is as it first was. A new one demands that such a search loses no state. |
| Judging on one disk took 67 simulated minutes | 55,000 of its 95,000 steps each delivered one batch of a few letters. | A step delivers up to a full batch, and it takes 41 minutes. A real step is far cheaper, so a real disk will gain little. The test had also given its node no spares for the copies of its checkpoints, which it would have failed on next. |

### A fault every 30 s, again

Six one-core machines, as [above](#on-separate-machines). Vehicles on zones took 77 and 83 s when calm, and 172 and 179 s under faults: **2.2 times**, against 1.5.
The loop on diagrams took 436 s when calm. Under faults it stood at 2.7e10 of 3.24e10 states from 300 s until the run was ended at 480 s.
It had saved no checkpoint since 277 s. Each repair spreads the lost shards over more owners' files of that checkpoint, so loads grew from 2 to 13 s. And the spacing took a load's time for the cost of a checkpoint, which put the next ever further off.
The time of the whole repair now counts as work at risk, so a long one is followed by a checkpoint.
Six local nodes then ended the loop with exact counts after 561 s and 18 faults, with a checkpoint between any two repairs that I looked at. They shared their cores with tests, so that gives no ratio. It was not run on machines again.


**Writing sets faster cannot reach 1.5.** In a profile of zones, checkpoints took 8% of the samples. Half of that was the compressor, and only a twenty-fifth `ZoneSet.write`.

| Option | Result |
|---|---|
| A quicker level of the compressor | Zones: 6.7 ns a byte and 38% of the size at level 1; 4.9 ns and 50% at -3; 4.2 ns and 72% at -7. Not taken. |
| Write plain files, and compress the copies afterwards (commit 28db1e25) | Zones held for 0.29, 0.48 and 0.78 s, against 0.32, 0.48 and 1.26. Diagrams held for 1.5 s in all, against 1.2. The node's own files are 2.6 to 5.5 times as large. Taken out again. |

The limit, from the run of 172 s against 80: two pauses took 8 s each to notice, four repairs 20 s, and the checkpoints 11 s. The other 45 s are work done again, and one or two of six owners missing for most of the time.
With checkpoints and repairs that took no time at all, it would still have taken 141 s, or 1.8 times.

## A third reading, and the loop on machines again

The question for six separate machines: does the loop on diagrams now end under a fault every 30 s, and in how many times its calm time? It stalled only there, where a node has 2.3 GB and loads cross real links. Local nodes share their cores, and give no ratio.
It stalled again, so a second visit asked the same of the mends below, with the same faults, and a third took the calm time.

A model that had written none of this ran them, on one-core machines, with one node killed or paused for 10 s every 30 s. Each figure is one run, and the three on diagrams had different machines. **The loop on diagrams still did not end.**

| The loop | Calm | Under faults | Ratio |
|---|---|---|---|
| By the default method, which turns to zones | 28 s | 36 s, with a kill after 12 s | 1.3 |
| On diagrams, before the mends below | | At 3.04e10 states from 450 s until it was stopped at 580 s | |
| On diagrams, with them | 260 s | 3.06e10 of 3.24e10 states when it was stopped at 760 s | Over 2.9 |

**The first stall.** Late in the search a checkpoint takes 8 to 15 s to write and up to 7 s to copy, so faults cut two in a row short. An owner remembered only its last two checkpoints, committed or not.
So it had forgotten the one that the next repair loaded, and fired all its steps again. That took over 20 s, and each further fault began it anew. The count of checkpoints is inferred from the times. Samples of the stacks showed the firing.

| Mend | Why it is sound |
|---|---|
| A repair joins the periods since its checkpoint into one, in the log and in the marks of changed markings. | The later checkpoints were not committed, and no repair loads one that the survivors do not list. |
| An owner that drops the shards of an unfinished repair keeps its log. | It has expanded nothing since it gained them, so none of its own successors lie there. |

With both, no owner fired steps again in any repair of 25 faults, and repairs took 1 to 14 s, nearly all of it loading. Their gains were not measured apart.

**What stopped the second run** is not mended:

- A pause takes 8 s to notice, the load 4 to 12 s, and the next checkpoint most of the rest. From 400 s on the search had a few seconds of each 30, and only two checkpoints were committed.
- Twice, at 570 and 660 s, the scheduler let the search wait 15 s until the killed node was back, though five nodes were up. Three other attempts got only four. The cause is unknown.
- A search is cleared of blame by a further checkpoint or by 2% more states. The last 6% of this one are slow. At 728 s it was taken for what ends its nodes, kept from the members, and sent back to its checkpoint on one node.
  The rule is what stops a search that does end its nodes, so it needs a better measure of progress, such as the processor time that the tables hold.

### An untimed repair can cost more than a new start

Six local nodes counted Kanban 8 in 11 s and 42 processor seconds. With one kill at 36% of the states it took 32 s and 129, and with one at 71% it took 20 s and 92.
The repair closes the lost shards without hints, and so also finds states that the search had never reached: one grew from 42e6 to 79e6 states. It can neither save nor hand over meanwhile, so a node that got `TERM` was lost after 25 s.
A further loss drops all that it has made. With four faults in 20 to 30 s, the last repair made 60 to 70% of the shards again and took 52 to 58 s, on busy cores.

Those dropped states also counted as kept, so that the survivors seemed to be ahead of their checkpoint. They no longer count.
By these figures a group of six should always go back to its checkpoint, and only large ones should repair. That would take back a part of the promise on lost nodes, so it is not done. A long untimed search under a fault every 30 s was not run, and probably does not end.

### Trying to break the counts

No wrong answer was found.

| Trial | Size |
|---|---|
| `RepairTest` with zones that are products, packed states under a first function of 2 to 6 bits, and groups that give their nodes back | 24 new seeds |
| Ten faults in a row that cut checkpoints and repairs short, on diagrams, zones and products | 30 new seeds, in which owners joined their logs' periods 213 times |
| `SimulationTest`; `TurnToZonesTest` | Six tests on new seeds, at a third to half of their usual number; 120 new seeds. One floor on coverage was missed, with 3 runs for 4. |
| Six processes with 1 to 4 kills, pauses, stops and double losses: Kanban 8, and two lines on zones, one under an exact scan | 6 runs before the mends, with the known counts or the calm answers |

It also built 22 likely mistakes into today's rules, one at a time, and ran the tests that are meant for each. Eleven went unnoticed:

| Mistake | Noticed now by |
|---|---|
| **Wrong counts:** a history outlasts a new shard function under which an owner keeps its numbers; one counts as whole though its base was too large to copy | `PackedRepairTest` |
| **A wrong count:** a checkpoint of another function is read only in part | `RepairPlanTest` |
| The checkpoint after an untimed repair lacks the states | `RepairTest` |
| The two rules on when a checkpoint is ahead | `RepairPlanTest` |
| A search with `--spread` gives its nodes back | `GroupSizeTest` |
| A node that is being stopped is borne like a slow one | `EvacuationTest` |
| The pilot's function is not used; a group that needs its memory still shrinks | **No test that was run.** Both cost only time. |
| A paused node is awaited for 9.1 s | It is then still given up within 9 s of its pause. A wait of 10 s is noticed. |

The simulation had never run the pilot search, since its space did not pass the call on. It does now.

## Blame, and a node that wakes

A fourth model took up what had stopped the loop on diagrams. Both causes have a test in `SearchUnderChurnTest` that fails without the mend.

**Blame.** The suggestion above, to clear a search by the processor time that its tables hold, would have been wrong. That time also grows while lost work is done again, so a search that ends a node at one state would have been cleared after each try.
The 2% only stood for the noise of the reports. So the margin is now a second of each core's work *beyond* the furthest count at any fault (`FurthestFault`). A search that ends its nodes at about one count is still confined.

**The wait of 15 s, and the groups of four.** Nobody told a paused node that its attempt was over. After it woke, its worker kept its tables until the coordinator had been silent for 60 s.
The scheduler saw that memory as used, so at the next fault it left the node out. If the search needed five nodes' memory, it waited for the killed one. The leader now keeps the order to drop those tables until the node is back.
I found this by reading, and the simulation shows it; the logs of those runs were gone. Groups of four have two further causes, which are meant: the deciders hold a node for 10 s after each change of driver, and a node that was lost twice in a row is left out for a minute. The machines showed [two more](#the-loop-and-kanban-on-machines).

**A pause still takes 8 s to notice.** Giving up after 3 s would save 5 s of each pause, and would turn every long collection of a full heap into a repair of 7 to 13 s. From outside the two look the same, so it was not changed.

## Rolling an untimed search back in place

Kanban 10 (1.0e9 states) takes 72 s on six local nodes. Under a fault every 30 s it stood at 38% of its states from 100 s until I stopped it at 300 s.
No repair ended between two faults. Going back to the checkpoint was no way out: 2.2e8 states took 17 s to load, against 22 s to find, since every state is sent to a new owner, logged again and copied again.

| Option | Verdict |
|---|---|
| Choose between that repair and that load by their cost | Both outlast a fault's 30 s before the search is half done. |
| Let remade states use hints, and expand again without hints only the kept states that came from the lost owner | Sound, but it needs a log of arrivals, which every move ends. Even the calm run had a move, since the deciders take a node after 20 s. |
| Keep the states since the checkpoint in memory, so as to remove them | 7 bytes a state in every calm search, for up to half of its states. |
| **Read them from the owner's log on disk, and remove them** | Taken. A calm search pays nothing. |

Each owner marks its log at each checkpoint, and notes which shards it has owned ever since. After a fault it removes every state that it has logged after the mark, and drops its queue and its counts.
The shards that no survivor has owned all the time are loaded, and so are all queues and counts of the checkpoint. The survivors keep their logs, so the next checkpoint again adds only what is new.

**Why it is sound.** Every state that enters a table is logged, whether by the search, a move or a load. So what is left is part of the checkpoint, and has all of it in the shards that never moved.
After the load the tables hold just the checkpoint, which the count confirms. The hints need no argument, since the search stands where it once stood. A fault in mid-rollback leaves the mark, and removing twice does no harm.
A repair of the older kind changes the tables without logging, so it drops the marks.

**It changes a promise.** The survivors give up their work since the checkpoint, which is a few seconds, so "only the lost states are made again" no longer holds for such a search. It is chosen where its forecast cost is lower, which in a large group it mostly is not.
If a file then turns out to be unreadable, the tables are of no more use, and the search loads a checkpoint whole. The older repair would have kept the survivors' states in that case.

### Trying to break the rollback

A model that had written none of it read the rollback and the scheduler's changes, and ran them under faults. It found no wrong count, verdict or trace, and one way to lose a checkpoint.

**A late sweep could delete logs of the newest checkpoint.** A sweep took the logs of every earlier attempt for garbage, unless a kept checkpoint or its own owners had them. That held while logs ended with their attempts.
Now attempt 7 could roll back with the tables of attempt 2, which had committed nothing, and commit a checkpoint with those logs. The paused coordinator of attempt 6 then woke, and swept them away.
A sweep now spares the logs of all attempts since its newest checkpoint's. They stay on the disks for one checkpoint longer. The reading missed this. A simulation that draws each attempt's group at random found it, and is now in `RepairTest`.

| Run | Size | Result |
|---|---|---|
| That simulation, before the mend | 2,000 seeds, 11,884 rollbacks | Every count was right. Seed 144 of the hinted states deleted those files, and passes with the mend. |
| Three earlier tests of the rollback | 400 new seeds each | Right |
| `FaultSimulationTest` | 2,000 new seeds in each of its three forms | Right |
| `SimulationTest`'s main test, with the mend | 1,200 new seeds | Every answer was right. The test failed on its quota of moves in rounds, with 57 for 60. |
| Six local nodes of one thread, under a load of 20 to 160 | 13 checks, 26 rollbacks | States, edges and verdicts were right. The traces' steps all replayed. |

Those checks were six of Kanban 8, six of counters with a deadlock and a failing invariant, and one with four properties. Nine of them had the mend.
Nodes were killed, wiped or paused: two at a time, while the search was restoring, as a checkpoint's files appeared, and the coordinator's. Only one loss was timed to a growth, so moves rest on the simulations.
The search with properties was repaired and never rolled back. Three larger ones were stopped before they ended. Calm runs of their models had not ended after some minutes either.

## The loop and Kanban on machines

The question for six separate machines: do the loop on diagrams and Kanban 10 now end under a fault every 30 s, and in how many times their calm time?
Local nodes shared 30 cores under a load of over 100, and one page cache, which holds every log that a rollback reads. A machine of 4 GB cannot hold its tables and its logs.

Each figure is one run, with the same seeded faults. Every finished count was that of the calm run. The first visit ran Kanban, and the second the loop, for 23 minutes in all.

| Seconds | Calm | Under faults | Ratio; the aim is 1.5 |
|---|---|---|---|
| The loop by the default method | 20, its first run on zones there | 16, with a kill after 12 s | Under 1 |
| The loop on diagrams, on machines | 260 on other machines; earlier ones took 203 to 436 | **702**, with 23 faults | About 2.7 |
| The same on local nodes | Not run | 381, with 12 faults, under a load of 50 to 80. Under a load over 100 it had 91% when I stopped it at 800 s. | |
| Kanban 10 on local nodes, before the rollback | 72, under a load of about 40 | No further than 38% | |
| With the rollback | | **206**, with 6 faults, under a load over 100 | 2.9 |
| The same with another seed, whose first six faults all killed an owner | | No further than 37% in 330 s, under a load of 100 to 160 | |
| With the rollback, on machines | 142 | 53% when I stopped it at 238 s | It may not end |

**The loop ends.** It was never confined, and no attempt waited longer than an election. The gains of the two mends were not measured apart.
Its limit is the last 7% of the states, which took 310 s. Repairs then took 6 to 15 s, and seven of those eleven faults were pauses, which cost 8 s more. With a checkpoint on top, a few seconds of each 30 are left for the search.

Two of its attempts left out a survivor, and so lost a second owner's tables. Both causes are mended with a test, but were not run on machines again.

| Cause | Mend |
|---|---|
| The deciders shared that node's core, so it did not count as free. | A search may share again the cores that it was sharing at the fault. |
| The leader and the coordinator were lost together. The new leader knew no group, and preferred the emptiest nodes. | It prefers the nodes that hold memory for no attempt. |

**Kanban does not end reliably,** and its limit is the load of the lost shards. A rollback took 8 to 24 s on the machines, and up to 28 s in the second local run. That is 3e6 to 1e7 states a second, no faster than the group finds them.
I did not profile it. One node holds the only copy of the lost log, at 9 bytes a state, and one newcomer takes half of it, so I suspect those two.
The new owners then log those states again, and the next checkpoint must copy them. One attempt searched for 40 s and committed only its first checkpoint. By those rates a rollback outlasts the 30 s before the search ends.
Samples of the logs shrink only to 0.75 of their size, or to 0.5 with their bytes regrouped, so compressing them was not built. Copies that are spread over all nodes would load faster, but any two losses would then cost the checkpoint.
The closer checkpoints after a rollback came after the local run, and their gain was not measured alone.

The tests of the rollback gave no wrong count on 80 further seeds. Of four mistakes that I built in, they missed one, an owner that claims shards which it has given away. It has a test now.

### A third of the workers each minute

Twelve local nodes on six cores that other work used too, with three of nine workers killed and wiped each minute. Each figure is one run on diagrams. The aim of 2 times is **missed**, though the earlier run on twelve machines took 1.3.

| The loop | Calm | Under faults | Repairs that could load nothing |
|---|---|---|---|
| 1.2e10 states | 185 s | 93% when stopped at 400 s | 4 of 6 |
| 3.2e10 states | Not run | 73% when stopped at 620 s | 5 of 10 |

Three losses of nine take both copies of some owner's files in about two cases of three. One such file makes *all* lost shards begin empty, so a third to a half of the search is done again.
Loading the shards whose files are left would need the survivors to contain the checkpoint shard by shard. That, or a third copy, is the next step.
