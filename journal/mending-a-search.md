# Mending a search

## The problem

A fault sent all owners of a search back to its checkpoint. A model that tested release 0.6.0 under load killed or paused one of six nodes every 30 s. A loop of pallets with 3.24e10 states,
which takes 236 s when calm, then never ended: noticing the fault took up to 8 s and the reload 8 to 17 s, which left no time to get further and save again.

## What happens now

A fault still ends the attempt, but its workers keep their tables for 20 s (`WorkerThread`). The next attempt musters them. Each says which shards it holds and how many batches it has sent and received.

1. **Flush.** The survivors send again what did not arrive, from a window of their last 16 MB of batches, and then what was outgoing.
2. **Deal.** Shards that no survivor holds whole get new owners.
3. **Load.** They get what they held in the last checkpoint, if that can be read at once.
4. **Refire.** Every owner fires the steps of its visited states again, and sends on the successors that lie in the lost shards. After a load, it leaves out the markings that have not changed since that checkpoint.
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
| Log all batches since the checkpoint, and replay them | It needs no code for each kind of table. But a move breaks it until the next checkpoint, and every calm search pays for the log. Not built. |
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
| Asking whether the survivors contain the checkpoint | No | Still none |

Four local processes then searched with diagrams, words, zones and packed states, of 3e5 to 4e7 states, while one to three were killed or paused for 10 s. States, edges and findings were those of the calm runs. Four of the faults led to a repair, none of them from a checkpoint.

`RepairTest` gave no wrong answer on 24 further seeds. On two of them, a suspended search did not go on with tables, which its test expects. In the one that was looked into, the only owner was the node that left.

**A saved composition** was only read. Its key is the whole task. Its pieces are named by their digest, so two saves cannot mix. A partial count only adds reachable starting points, and a level that no longer fits is computed again.
A complete count is trusted as it is. So a release that changes what a level's values mean, or mends a wrong count, must raise the number in its key.

## What still goes back to the checkpoint

- A search on disk, one that was loaded from a kept graph, and one that has begun to judge properties, since that frees its tables.
- An untimed search whose checkpoint has more states than its survivors. Its log cannot be loaded by shard.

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

## On separate machines

The question for them: does a long search end within 1.5 times its calm time where copies cross real links, a killed node's files are on a disk of its own, and no other work shares the cores?
