# Sizing groups

## The problem

The full night of seed 7 took 270 s on 400 one-core machines, and that of seed 3 took 43 s. Seed 7 has about 45 edits of one pallet loop, of
2e9 to 9e9 states. The allocator of [Sharing cores](sharing-cores.md) had three faults there:

- It took speed-up to be linear, and a group's waste for a sign of a large task. So a large group earned itself more nodes, and moved late for nothing.
- A task that had lost a node waited for 160 s beside idle ones, since it had to leave the other groups room to double.
- The search asked for owners to keep each 40% full, and the allocator grew groups at 70%.

## What machines show

| One-core machines, s | 1 | 8 | 16 | 64 |
|---|---|---|---|---|
| Pallet loop, 2e9 states | 140 | 55 to 66 | 38 to 40 | little better |
| Transfer line, 1.3e9 | 31 | 33 | 25 | 23 |
| Transfer line, 1.9e9 | 75 | | 36 | |

In a group of 16 an owner works for 35 to 40% of the time. Six of the night's pallet loops took 133 to 332 s on one thread of a busy machine, and
about 20 MB for each second of that.

## The law

n owners are n / (f (1 + w (n - 1))) times as fast as one. The work factor f rises from 1 to 1.75. The waiting for each peer, w, is
what the owners' [time account](../src/main/java/org/reachline/model/task/OwnerTime.java) shows, so each run has its own. Until a run is spread, w follows from
its width. For the pallet loop, w = 0.1 gives 2.8 on 8 and 3.8 on 16, against 2.3 and 3.6. It promises 5.0 on 64, which machines deny, so a group ends
where its owners wait three times as long as they work.

On 13 local nodes of a busy machine, that loop showed w = 0.07 to 0.10 once it was wide. The law gave 3.7, and the clock 3.0. Its work was
counted as 184 s of one core, against a true 150. Of its busy time, 60% went to batches.

The law does not see work that owners repeat, so it flatters the smaller transfer line threefold.

## The rest of the design

- Work is counted in one core's time, and an edit may take three times its line's forecast before that is given up.
- Each core goes where it most lowers the sum of the tasks' times to the fourth power, in which the last [counts twice](strict-tests.md#90723659-restored). A move is charged for the work that new owners repeat.
- A task that a fault has stopped has the first claim to as many cores as it had. Room for others to grow is never left idle.
- Only the allocator sizes a group for memory. A search that holds over a third of a node uses every member that it is given.

## In simulation

The simulated lines follow the table above, not the law. **The cost of a move is fitted, not measured:** with states at their full size on the wire, and new
owners repeating a fifth of the work that led to theirs, the old allocator takes as long as the two real nights did. With a third and a twentieth, both
allocators took 200 s on the pallet night. The real night also spent 40,000 CPU-s, where the simulated one spends 27,500.

Simulated seconds, means of seeds 31 to 34, while the constants were chosen on other seeds. Means of four nights differ by about 3% for no cause.

| Night | Nodes | Before | Now | Moves | 99% of the revisions |
|---|---|---|---|---|---|
| 42 pallet loops, like seed 7 | 400 | 268 | 199 | 486, now 296 | 232, now 171 |
| The same, with 8 nodes killed | 400 | 266 | 202 | | |
| The same, forecast at half | 400 | not run | 216 | | |
| The same, with no forecast | 400 | 257 | 232 | | |
| The same | 100 | 784 | 602 | | |
| The same, of a line that gains more | 400 | 161 | 132 | 406, now 307 | 144, now 119 |
| Transfer lines, like seed 3 | 400 | 44 | 39 | 469, now 298 | 38, now 33 |
| Plain nets: warm; cold | 400 | 40; 42 | 39; 42 | | 35; 35, now 33; 36 |
| One task of 2,830 CPU-s forecast at 4 | 400 | 103 | **111** | 459, now 293 | 92, now 75 |
| 29 tasks of 15 to 45 GB | 400; 100 | 344; 1,178 | 303; 1,182 | | |
| Plain nets | 100; 25; one of 32 | 83; 191; 140 | 82; 183; 139 | | |

The median revision takes 0.4 to 1.4 s under both.

| One change at a time | Pallets | Gains more | Transfer | Underrated |
|---|---|---|---|---|
| None | 199 | 132 | 39 | 111 |
| 1.5 times the work so far is left, not half | 226 | 154 | 40 | 114 |
| w is never measured | 215 | 131 | 41 | 114 |
| The forecast is given up once it is passed | 214 | 152 | 41 | 112 |
| No largest group | 213 | 134 | 41 | 110 |
| Cores pass between groups at an imbalance of 2, not 4 | 209 | 136 | 43 | 107 |
| Repeated work is not charged | 208 | 136 | 39 | 112 |
| Groups grow by a quarter, not by half | 205 | 133 | 39 | 113 |
| The eighth power (f340423) | 196 | 130 | 40 | 107 |

The eighth power moves more, and took 318 s against 303 for the large tasks. One of its pallet nights took 226 s, through a late move, so it went.

## What limits the night

The largest loop alone takes 117 s on any group, so no allocation reaches 90 s. It looks like its siblings until they end, and so spends its first
minute or more on 6 to 9 nodes.

- **A true forecast for each edit** gave 180 s against 239, under earlier constants. We found none. On the medium night, a loop's states grow with about the
  square of its number of clocks, but the three slowest edits have few new clocks and an unlucky timer. Ended siblings come too late. At equal work,
  width tells the large from the small only from about 90 s of it on, and weighing it more gained nothing.
- **Two owners on a node** were not built. Twice the nodes at full speed, which is the most that they could give, take 165 s against 201. But a round's slowest
  owner would find its core taken 40% of the time, and 3.6 / 1.4 on 16 shared nodes is little more than 2.3 on 8 of its own.

## On machines

400 one-core machines, one run each, at 98c3526. The engine and composition changed too, so these are not the allocator's gain alone.

| Night | Before, s | After, s |
|---|---|---|
| Transfer lines | 43 | 38 |
| The same with kills, and the leader's | 59 | 38 |
| Pallet loops | 270 | 159 |

Two nights that nobody had seen took 197 and 145 s, with nearly all nodes idle from 40 s on. No allocation helps there:

- Four edits took a scanned controller from 0.3 s to about 2e9 states. Its rounds are short, so it asked for 9 to 15 nodes and kept about two of them busy.
  The slowest took 192 s that way, and takes 88 s on one thread of a faster machine; another took 72 s against 65 s. Its wide phases recur, so its group never counts as narrow for long.
  Going back to one owner when all together search for less than the time that passes has not been tried.
- An edit took a safety circuit to 1.1e10 states. Composition answered it on one core in 140 s. On a busy machine it takes 136 s, where 6543d02 took 103 s with two threads.

## Wrong guesses

- **A power law,** n^e, has no ceiling, and knows nothing of the cost of the second owner. It was dropped before it was tuned.
- **Every sample of waiting counted.** A giant that had moved often looked as if it lost by any group, got one node, and was never measured again: 1,829 s.
  Samples during moves are now left out, old ones fade, and w has a ceiling.
- **A work factor that grows with log n** gave the right ceiling, but refused the move from 9 to 18 nodes: 256 s against 239.
- **No room at all for groups to grow** took the night of large tasks on 100 nodes from 1,072 s to 1,321.
