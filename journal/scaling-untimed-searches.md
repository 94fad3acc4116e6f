# Scaling untimed searches

## The questions for many machines

Kanban 10 (1.0e9 states) took 33 s on 128 one-core machines, where release 0.6.0 had taken 6 to 7 s on others. Was that the code, or the machines?
One machine cannot tell, since it has neither their links nor their unequal processors. So a first visit ran both builds in turn on the same 130 machines.
A second asked what the mends gain, what the giants and a silent machine cost on 128, and what a fault every 30 s costs six machines. 
A third asked whether a rule on moves for balance gains what switching them off did. All three took about 75 core-hours.

Those machines share their hosts. Their speeds differ by twice, and in each minute several fall to a third for some seconds. Every figure is one run with `--spread`, and every count was exact.

**It was no regression.** On the same 120 to 128 machines 0.6.0 took 28, 38, 18, 26 and 8 s, and the new build 31, 39, 21, over 30 and 15. Neither had warmed up. Both lost their time in the same four ways:

| Cause | Cost | Mend |
|---|---|---|
| Every search begins narrow, so the group shrank to one owner after a second. That one then handed 1e7 states to the 127 others. | 6 to 9 s | A group that runs freely does not shrink while its frontier doubles, nor before it has been narrow for 2.4 s. |
| The first shard function hashed all bits, and was replaced late or never. | 2 to 10 GB sent, and stands of 3 to 25 s | A pilot search chooses it before the start. |
| A move for balance, on speeds that were measured in a few tenths of a second. They differed by up to 4 times. | 0.7 to 2.5 s, and a worse deal | None before an owner has worked for 9 s. Later ones must win their pause back. |
| A slow member was dropped, and then the next. | 3 to 8 s each, five times in one run | Repairs are cheaper, and a group bears the next member for 10 s. |

## Results

| Machines | Target | 0.6.0, first visit | With the pilot, first visit | And without the early shrinking | And without moves for balance |
|---|---|---|---|---|---|
| 16 | 30 | Over 40 | 32 | 40, 43† | 30, 41 |
| 32 | 19 | 27 | 18 | 17, 38*† | 16, 23 |
| 64 | 10 | 23 | 13 | 9.8, 10.3† | 17.6, 6.9 |
| 128 | 7 | 8 to 38 | 15 to 39* | 22, 10, 11, 28*†, 7.2† | **6.4, 6.2**, 8.6 |
| Kanban 11 (2.4e9) on 128 | | | 17.5 on 120 | 14, 15† | 13 |

An asterisk marks a run that dropped a slow member. Those with a dagger sent their bursts four times as often, which gained nothing and was dropped.
The run of 22 s was the cluster's first, and still shrank. The rule of 2.4 s came after it. The last column switched off all moves for balance.

The third visit allowed them after 2.4 s of work, **which was too soon**. It made three, each of which held for over 3 s, since the slowest owner sets the pause. They came at 53%, 77% and 99.6% of the states.

| Third visit | 16 | 32 | 64 | 128 | Kanban 11 on 128 |
|---|---|---|---|---|---|
| Runs without a move | 27, over 40 | 15.3, 15.1 | 7.8, 5.9 | 6.9, 5.5, 5.9 | |
| With one | | | | 14.6, 16.4 | 16.4 |

So it is 9 s now, which none of those three had reached. That last change was not run on machines.

Of all runs without a move, the target was met by 5 of 6 on 128, 3 of 4 on 64, 3 of 4 on 32, and 1 of 4 on 16. So **none holds for every run**. The limit is the slowest member:

- The owners are busy for 220 to 550 s in all, against 200 s for one thread here. On 16 that alone is 20 to 34 s, and on 128 it is 2.2 to 2.8 s.
- The start takes 1.5 s. The rest is waiting for the slowest owner. One that has a third of the usual speed needs 8 s for its part of 128, and 17 s for its part of 64.
- A move helps only if that owner stays slow. It costs about 0.8 s and at least 0.8 of the time for which an owner has worked, since the slow one must go through all its states.
- Kanban 11 takes 900 busy seconds. On 400 machines that is 2.3 s, or 7 s for the slowest, and 1.5 s more for the start. So 6 s needs machines of equal speed. It was not run there.

## Choosing the bits

The shard function hashes the lowest bits of a state, which the steps that are emitted change least. These are samples of the frontier of Kanban 10: the successors that leave their shard for each 100 states, and how many equally likely values the bits have.

| States found | 22 bits | 28 bits | 34 bits | 37 bits |
|---|---|---|---|---|
| 1e5 | 15; 173 | 27; 883 | 55; 14,000 | 163; 16,000 |
| 2.7e6 | 10; 1,200 | 18; 6,800 | 39; 360,000 | 143; all |
| 2.2e8 | 5; 22,000 | 9; 113,000 | 20; 1e7 | 118; all |

The old rule took the fewest bits with 400 values for each owner. On an early frontier that lies beyond the cliff after 34 bits, and it never went back to fewer. The sample now also says which bits each successor changes, and `BitSelection` weighs sending against uneven shares.
The pilot searches about 3e5 states. It took 28 bits for 16 and 32 owners, and 32 bits for more. No later survey changed that.

| MB sent on | 16 | 32 | 64 | 120 to 128 |
|---|---|---|---|---|
| 0.6.0 | Not ended | 1,918 | 5,519 | 720 to 9,563 |
| With the pilot | 70 to 106 | 120 to 169 | 530 to 650 | 530 to 940 |

**The key was not built.** A place invariant of the frequent steps is meant to bring the steps that cross down to a tenth. The lowest bits already give 9 to 20 for each 100 states, of 1,200 edges, and batches take 9 to 18% of the busy time.
That is all that a key could win on untimed nets. On words it [saves a third of the work](words.md), but the giants that would gain run on diagrams, and choosing a key took 6 to 17 s, which is more than the target of 8 s.

The giants, on 128 machines: vehicles took 36 s in rounds, with one dropped member, and 23 s in another run (target 8). Pallets took 37 s as free owners (target 20).
They were busy for 640, 1,620 and 2,480 s. So pallets need 19 s if no owner ever waits, and vehicles 13 s, or in rounds 5 s and then 22 s of waiting. Only less work for a state can meet those targets, and words with a key are the one known way.

## Repairing from a history

An untimed repair expanded all states again, to count them and to find their successors in the lost shards: 9 to 32 s. Two options were weighed and dropped. Sums by shard cost every calm search a write for each state.
A log alone fails at the first move, after which an owner holds states that others have expanded.

Each owner now copies its states after a move, if they take under 32 MB, and logs what it sends from then on (`PackedHistory`). A repair expands only that copy again, and reads the rest from the log. Its counts are those of the copy, and those that it has made since.
The [proof](mending-a-search.md#why-it-is-sound) is unchanged: each successor that was ever emitted into a lost shard is sent again, and the lost shards are closed without hints. `PackedRepairTest` mixes moves, new functions and losses on 600 seeds.
The log on disk begins anew with each attempt. It is now written at the next checkpoint, so the repair does not wait for the slowest disk.

| Repair | Shards of 16,384 | Seconds |
|---|---|---|
| Kanban 10 on 120, with the log on disk written in the repair | 5 to 434 | 2.5 to 6.0 |
| Kanban 10 on 128, in mid-move; a second one in that run | 1,143; 9 | 5.2; 5.2 |
| Kanban 10 on 32 | 273 | 4.6 |
| Kanban 11 on 128, one machine silent | 590 | 3.2 to notice, and 6.6 |

The silent machine's run took 18.9 s for 14.2, so it cost **4.7 s (target 6)**, though the search stood for 10. The others searched on until it was noticed, and the repair did part of the search. One run is little, since calm ones differ by 2 s.
The next attempt also left out four slow members, whose shards were then lost too.

**It still costs more than the lost shards' share of the search.** A state that is expanded without hints takes about 2 µs and sends 100 bytes, against 0.3 µs and under one. So the loss of one owner of six costs as much as the whole search so far: over 10 s after 10 s, locally.
I had hoped to let remade states use hints. They cannot: a kept state may rely on a lost one that is found only through the step that it skips.
A search goes back to its checkpoint if that has a third more states than the survivors. Before, any more sufficed, and six nodes loaded for 11 s to gain 9% of the states. Where the two ways break even is an estimate.

## A group with nothing to gain

If all owners together search for less than the time that passes, one alone would be as quick. After 3 s of that, the search goes to one owner and asks for one core, so the scheduler takes the other machines back (`GainWatch`).
It tries again when its frontier is four times as wide, or when it has run as long again. `--spread` overrules it. No run on machines met the condition, so only the simulation shows that it works.
It does not make a search as quick as its best smaller group: 64 machines once took 17.6 s beside 32 that took 15.5, for a slow member.
