# A slow machine, and a lost one, on 64 machines

## The question for separate machines

What does a lost machine cost Kanban 12 on 64 one-core machines, and where does the time go? And why does a calm search on them stand still for 5 to 15 s at a time?
One machine cannot tell: it has neither their links, nor their unequal processors and slow spells, nor the cores for 64 nodes.

Two visits took 75 core-hours. The machines share hosts and differ by twice or more. **Every figure is one run,** and the builds took turns only in blocks, since each start needs a minute. Every search that ended had the exact counts.
*Old* is f9bc5889. *A* is 21709cc3, with the mend below and the first repair forwards. *B* is a9d7b65f, which makes more lost shards from nothing, and leaves a group alone while it restores.

## Why calm searches stood still

The first visit logged every poll and each owner's state. I had suspected credit, which comes only with a poll, and the cuts of checkpoints. **Both were wrong:** about a megabyte was in flight, and a cut took about a second at most.

Every long stand was a move in which one or two owners of 62 left. There were seven in four runs, of 10, 11, 17, 17, 27, 30 and 33 s. The leaver sends its 40 MB a second or less, about 30 others sift their tables, and all wait. The scheduler asked for those moves

- at 20 s of every run, to give one core to the job's own deciders, which need 5 s of it;
- at once when a machine fell to 40% of the usual speed. Such spells lasted up to 19 s, and mostly under 10. The move was made even if the machine was well again by then.

| Old build, with some parts switched off | Seconds | In moves that a member left by |
|---|---|---|
| All on | 58; stopped at 130 | 10; 88 |
| No move for slow machines | 69 | 17 |
| And no checkpoints | 58 | 30 |

| Option | Outcome |
|---|---|
| Bear the cause until it has cost what the move would (`HandOver`) | Kept. A slow member stays, and a short task shares a core. |
| Drop a slow member of a large group, and repair | Kept for spells that last. It stood for 1.8 s in the one run that did so. |
| Let the others search on during a move | Not built. New owners would have to hold successors back, in the code that was just being rewritten for repairs. |
| Let owners renew their own credit | Written and dropped, since credit never ran out |

No run of A or B on 64 machines had such a move of over 4 s when calm. In one run of B, every 8 s another machine had a fifth of its speed or was paused, for 5 s. The group never changed, and it took 74 s.
The count that is shown stands still during a pause, since no poll comes back. It then jumped by 1.2e9 states, so the others had searched on.

A still let slow members go while it restored. The move that followed met the next fault, and that cost 40 s. B does not.

## Where the time goes

The limit is about **24 s**: without checkpoints, 62 of these machines had 4.3e9 of the 5.5e9 states after 19 s. A machine has *finished* with its last second in which programs had over half of its core. The split is that of all machines up to the 90%, and none waited for a disk.

| Faults, from 25 s on | Build | Seconds | Finished: half, 90%, last | Programs, kernel, stolen, idle (%) | GB sent | Why the last was last |
|---|---|---|---|---|---|---|
| None | Old, first visit | 58; stopped at 130 | 51, 56, 59; not ended | 43, 21, 8, 28; 29, 20, 8, 42 | 37; 60 | Moves |
| | Old | Stopped at 95, with 98% | | 37, 22, 8, 33 | 50 | Moves, for 48 s |
| | A | 54 | 45, 52, 54 | 44, 21, 7, 29 | 35 | Cold nodes |
| | A | 69 | 30, 44, 69 | 40, 23, 7, 30 | 36 | One slow machine |
| | B | 66 | 50, 58, 67 | 41, 20, 7, 32 | 36 | Cold nodes; three early moves took 13 s |
| One loses power or is paused for 10 s, every 30 s | Old | Stopped at 170, with 61% | | 56, 20, 11, 14 | 156 | Restoring, for 144 s |
| | A | 77; 72 | 33, 47, 77; 36, 46, 72 | 39, 22, 7, 32; 42, 23, 8, 27 | 38; 35 | A tail of 26 to 30 s |
| | B | 76 | 34, 52, 76 | 40, 22, 7, 31 | 39 | A tail of 24 s |
| Twelve lose power with the leader, and then the same | Old, the earlier test | 86% after 240 | | | | Restoring |
| | A | 142 | 126, 132, 142 | 31, 19, 5, 44 | 87 | Restoring, for 65 s |
| | B | 154 | 64, 150, 153 | 25, 16, 5, 54 | 89 | One slow machine |

Against the calm 54 to 69 s, single faults cost **1.0 to 1.4 times** (aim 1.5), and twelve **2.1 to 2.9 times** (aim 2).

**What a lost machine costs:** the search stands for 1.2 to 2.2 s, and the others then find its 260 shards again. A paused one is given up after 8 s, in which the others search on. Fourteen owners at once stood B for about 8 s, with the change of leader.

**What stands in the way:**

1. **The slowest machine.** Half of the machines finish in 30 to 36 s, and one works alone for the last 25. In B's last row it did so for about 50 s, with its equal part of the lost shards. Its measured speed was mostly above 40%, so it was not dropped.
   A drop would cost about 3 s. The next step is to drop the one busy owner of a group that otherwise waits, and to deal lost shards by speed.
2. **Checkpoints.** Their copies are 33 of the 37 GB. With them a search has 3.1e9 states after 20 s, and without them over 4.3e9.
3. **A catalog member warms up for three to four minutes** on one core, and meanwhile often counts as slow. Young searches then move for it, which is cheap by `HandOver`'s reckoning, but takes 2 to 8 s on cold nodes.

## Six and twelve machines

Old and new ran on different machines. Six lost one node to `KILL` or a pause of 10 s every 30 s. Twelve had three of their nine workers replaced each minute.

| | Build | Calm | Under faults | Ratio |
|---|---|---|---|---|
| Six: Kanban 10 | Old | 135 cold; 103 | Stopped at 400, with 86% | |
| | A | 173 cold; 118 | Stopped at 400, with 92% | |
| | B, on cold nodes, two groups | | Both stopped at 400 | |
| The pallet loop on diagrams | Old | 271 | Stopped at 660, with 96% | Over 2.4 |
| | A | 312 | Stopped at 660, with 95% | Over 2.1 |
| Vehicles on zones | Old | 60 | 112 | 1.9 |
| | A | 62 | 160 | 2.6 |
| Twelve: Kanban 10 | A | 62; 57 | 126 | 2.1 |
| The pallet loop on diagrams | A | 147; 131 | 197 | 1.4 |
| Vehicles on zones | A | 43 | 76 | 1.8 |

**Six machines miss the aim of 1.5, and are no better than before.** Kanban spent 180 to 230 s restoring, in loads of up to 58 s. A pause costs 8 s and a load, although the node is back 2 s later. And the group stays at four or five nodes.
The cold run of A also lost 50 s to two moves: one left a member that stayed slow, and one grew from four to six. The allocator prices a move at 100 MB a second, which is several times too cheap for packed states. I did not change that.
