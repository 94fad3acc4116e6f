# Saving a composition

## The problem

A composition saved nothing. On machines of which a third were replaced each minute, three of 130 s took 246 to 392 s in release 0.6.0. Even `TERM` threw the work away.

## What it saves

Time saturation can show the set that it has so far (`TimeSaturation.Milestones`). Every 15 s, or 15 times the cost of the last copy, the composition copies that set and the number of its layout into the store (`SavedCount`).
It does so once more when the count is complete, and when its node is stopped. Another composition of the same task takes the set as further starting points. All of them are reachable, so it ends with the same sets. It also skips the trials of other orders.

## What the set alone gained

The work is in millions of the meter's units, for lines of 1e8 states. Each figure is one run.

| Line | Whole count | Left after a save at 30 to 40% | At 60 to 70% | At 90% |
|---|---|---|---|---|
| Safety | 6 | 6 | 4 | 2 |
| Transfer | 22 | 24 | 24 | 22 |

I had expected the rest of the count, and a little more. But the saved set does not say which of its parts were already closed, so all of it is ticked and fired once more. On the transfer line that costs as much as the whole count.
A complete count is loaded as it is, and then only its edges and properties are left.

A safety circuit of 4.8e10 states took 156 s on an overloaded machine, and 117 s from a save after 167 million units. Its 13 copies took 3.8 s each with their compression, which has since moved to another thread.
With all its workers stopped by `TERM` every 45 s, it ended with exact counts after 222 s. Each of the four hand-overs took 3 to 6 s.

## Under machines that are taken away

Three of nine workers were killed and replaced each minute, on a loaded machine. The composition of 3.1e11 states takes 191 s there when calm.
With victims drawn at random, it happened never to be hit, and took 192 s. That shows nothing. When its own worker was among the victims **every** minute, it had not ended after 7 minutes.
Each life had about 46 processor seconds, and going over the saved set again seems to take most of that. So saving does not bring a lone composition to 1.5 times its calm time.
[Further compositions](one-task-on-many-cores.md) on other machines should hide most losses, but the machine was too loaded to measure that.

## Saving how far each node was closed

A second model looked for the cause, in one process: the same line, which takes 119 processor seconds to find its states, in lives of 46 s with the real schedule of saves. It found three.

1. **A resumed count began by closing the whole saved set under steps,** which has no milestones. That took 31 to 36 s of a life. The save that followed held nothing new, so lives 3 and 4 stored a set of the same size.
2. **Copies of 2 s or more put the next save 30 s away,** so a life had one save. After a loss the interval is now 4 times the cost of a copy, in place of 15.
3. **With 1 GB, four of seven saves stored nothing,** since a copy reckons 48 bytes for each edge in half of the free memory. The workers of the run above had 1 GB. This is not mended.

A save now also holds, for each node that was being closed, the part of it that had been ticked and fired (`TimeSaturation.resume`), and says which configurations are closed. A resumed count goes straight back down to the node that it was in.

| Line of 1e8 states | Whole count | Saved at | Left with the set alone | Left now |
|---|---|---|---|---|
| Transfer | 23.5 | 9.5; 16.4 | 25.7; 25.6 | 20.6; 14.2 |
| Queues | 17.1 | 5.9; 11.8 | 14.2; 12.2 | 13.8; 8.7 |
| Changeover | 38.4 | 13.9; 24.5 | 39.0; 37.4 | 32.1; 23.4 |

What is left is still more than the rest of a calm count: the relations are built again, the diagrams are loaded, and no result is remembered. Lives of a fifth of these small counts do not end them, since those costs fill a life.

With 4 GB the long line now finds all its states in the seventh life, after 315 processor seconds: 2.6 times the calm time, where the aim is 1.5. Its 308,428,504,469 states and its edges equal the calm run's.
That is one run, and the edges were then counted in 30 s without a kill. They are not saved, so a line whose edges take longer than a life still never ends. It was not repeated on node processes.

**It makes a save dearer.** The finished part of an open node is ragged, and can be twice as large as the set. The largest save of the long line has 47 MB for 17, and its copy took 8 s for 2 on an overloaded machine.
The interval grows with that cost, so a calm count spends the same share on fewer saves. A hand-over takes longer. Parts that find no room are left out.

I also tried tidying the forest before each save, and compressing one part before copying the next, to make room in 1 GB. The set alone still did not fit in the second life, so I took both out. A copy without weights and tables would take a sixth of the room.

## A lean save

A third model read `TimeSaturation.resume` and the saving as a second reader, and found no wrong count. The random kills of `SavedCountTest` agree with the interpreter. It found four reasons why lives were wasted.

1. **The copy.** It used the format of the stored markings, which has weights and a table of equal nodes, and it wrote the set and each done part alone. `DiagramPacker` writes them in one walk, with shared nodes once. Lemmas use it too. Nothing is left to another thread, which had read the levels' states while they grew.
2. **A resumed count never met its first knockout.** The long line changes its order at 288M, just after its first save. A kill in between left it in the worse order for good. A save now says whether the knockout is still to come.
3. **The schedule.** With a loss each minute and saves of half a second, Young's formula gives an interval of 7 s. After a loss it is now 8 times the cost, and at least 5 s. A save waits for the one before to be stored.
   At first that held only once there was a save. The [audit](audit-of-0.7.0.md) then saw a composition begin anew after lives of 14 and 13 s of work, so a lost attempt without a save now counts too.
4. **Edges were not saved.** Each configuration's counts now are. On the long line that makes pieces of 14 s from 32.

| The long line in 1 GB, in lives of 46 processor seconds | Before | Now |
|---|---|---|
| Memory that a copy reckons with | 48 B an edge, in half of what is free | 6 B an edge and 24 B a node, in all of it |
| Saves that were stored | 2 of 7 in a calm run | All 14 |
| A copy, with its compression | Up to 8 s without, in 4 GB | 0.4 to 1.1 s |
| The largest save | 47 MB | 26 MB |
| All lives, against 136 s when calm | 2.6 times in 4 GB, without the edges | **157 s: 1.15 times** |

Those are single runs in one process on a loaded machine, with exact counts. I did not measure the four alone.

## Saves that were lost

On node processes the third life began from nothing, though only one node had been killed. I infer that a new node and the dead one were both homes of some piece, so that a plain read missed it. After a failure the store is now *searched*, and the last few saves are kept, since each lies on other nodes.

**The question for separate machines:** twelve node processes on two cores gave the composition half a core, so they could not time it. Does it end within 1.5 times its calm time when its own machine and two others are replaced each minute?

On twelve one-core machines, with three saves in pieces of 8 MB, three lives went on from a save, and the fifth began from nothing. It had not ended after 330 s. The files showed why: only seven nodes held any of the store, so the loss of three takes both copies of one value in seven, and a save was four values. One in ten such faults then takes all three saves. With pieces of 24 MB and four saves, that is one in 200 by the same reckoning.

That was not run again on separate machines. Twelve node processes with 1 GB then had three cores of a loaded machine, and lost the busy workers and others, three in all, each minute. One run each:

| | All states found | Edges counted | The end |
|---|---|---|---|
| Calm | About 115 s | About 140 s | 153 s |
| `TERM`; each hand-over took 4 to 7 s | About 125 s | About 152 s | **None in 280 s** |
| `KILL`, beside other work on those cores | 180 to 240 s | Not observed | **None in 330 s** |

Every life went on from a save. **But the job did not end, since this line breaks an invariant.** The calm run finds that trace in 5 s, with the history of its count. A resumed one has no history, so it counts again towards the goal, and that takes longer than a life. The stacks of the `TERM` run showed this, and I infer it for the other. My harness had stopped at the edges, and so hid it.

## Saving the history

A fourth model mended that. A save now holds what each configuration had after each turn, as further roots of the same packed diagrams. On the long line those are four sets, which share most of their nodes: the largest save grew from 26 to 28 MB.
If the history finds no room, the save is made without it. A history with gaps, as lemmas leave them, is not saved.

In one process the resumed line then found its three traces in 6 s. That run showed a second unsaved tail: copying the markings for later queries took 14 s, for 1.5 when calm, since saved edges spare the set of states that it needs. A composition without properties that has such edges now keeps no markings.

Twelve node processes with 1 GB each, on a quiet machine of 32 cores that ran all eight clusters at once. Each minute the busy worker and others, three in all, were replaced. All counts were exact.

| | Before | Now | Against calm; the aim is 1.5 |
|---|---|---|---|
| Calm | 153 s | 141 and 145 s | |
| `TERM` | No end | 136, 136 and 136 s | 0.95 |
| `KILL` | No end | 162, 175 and 175 s | 1.13 to 1.22 |

I did not find out why `TERM` beats the calm runs. With half a core on an overloaded machine, `KILL` ended in its sixth life, after 346 s. So the slow counts of the earlier table were probably the load's.

**A search for a trace can still outlast a life,** when the history has gaps, was dropped for memory, or has one turn. Saving that search would mean saving four kinds of them. But it has a time allowance already, which merely began anew in each life.
The store now counts the searches that resumed compositions begin and do not end. After two, each halves the allowance, so the job ends with its counts and verdicts, and says that the trace is left out. Only a test of the parts covers that; no cluster was run into it.
One mode's edges, or one property, that take longer than every life still never end.

## What it does not save

A plain net has no milestones, and saves only a complete count. The three compositions above were of philosophers, whose time goes into their relations, orders and paths, so they gain next to nothing. They now take 5 s.

The sections above end before [the edges, the properties and plain nets were saved](bookmarks-in-a-composition.md).
