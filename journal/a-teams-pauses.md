# A team's pauses and extra work

## Problem

A [team of 16 threads](shared-tables.md) was 5.2 times as fast as one thread on five large plants, where the aim is 8. A timeline of each run showed
the Java collector pausing pallets for 2 to 10 s and vehicles for 3.5, and the transfer line doing 70% more work than one thread.

*Quiet* figures are from a 32-core machine that ran nothing else, though its host's other tenants cost up to a third in some minutes. *Busy* ones are from a shared machine
with a load of 20 to 110. All are single runs with `--no-reuse` and checkpoints on, unless three are given. *Work* is in millions of words of new nodes. Every count was exact.

## Result

| Seconds | Transfer | Pallets | Safety | Vehicles | Controller |
|---|---|---|---|---|---|
| One thread, ca673bfc, from the last entry | 45.1 | 112.7 | 55.9 | 69.6 | 92.6 |
| 16 threads before, the median from the last entry | 9.3 | 15.4 | 9.9 | 12.7 | 26.0 |
| 16 threads, quiet trials with settings near the final ones | 7.1 to 9.7 | 12.6 to 18.2 | 7.9 to 11.3 | 10.4 to 13.4 | 21.3 to 21.6 |

Even the best of those give 6.4 in the geometric mean, so the aim is missed. They lack the heap's large steps, without which one run of pallets took 26.6 s.

## What was kept

| Change | Gain by itself |
|---|---|
| A table of markings of 1 MB is split by shards, in place, and not doubled | Vehicles' pauses fell from 3.5 to 0.5 s (busy). Its largest table had 192 MB, and one thread rebuilt it and another copied it. Pallets' tables were even, and gained little. |
| The heap's old part grows in steps of 1/128 of `--memory` | Pallets' pauses fell from 6.7 and 8.6 s to 2.8 and 2.2, with steps of 256 MB (busy) |
| Threads share timings, actions, conversions and their instructions | Safety holds 500 MB for 930, and pallets 4.1 GB for 5.4. Safety's pauses fell from 1.1 to 0.4 s. |
| **A successor that is found after the next round has begun joins that round** | Transfer's work fell from 1,510 to 1,250. One thread does 870. |
| New markings are admitted once a round has three markings a thread | Transfer 8.3 and 7.6 s for 9.1, controller 21.5 for 22.7 (quiet, with an earlier form of the rule) |
| Cheap visits are taken in full portions, not by eighths of a lane | Vehicles: 1.0e6 takings for 4.3e6, and bursts of 7.2 s for 8.1 (quiet), at 4% more work |
| An image that is not interned is united with the visited set at once | One thread: safety 52.7 s for 56.0, and transfer 44.4 for 43.9 (busy, side by side). Six visits in ten of safety had found nothing new. |
| A team collects its nodes a third as often, and all keep their spare pages and index | Transfer's collections take 0.6 s for 1.0 (quiet), for 250 MB more. Without keeping the pages, the Java collector took back more than the gain on the controller. |
| A local check on one core compiles a method once it is eight times as hot | Two night lines of 1e8 states: 7.6 CPU-s for 10.0, in the mean of six runs. A supervisor of 18 s gained 4%. Thirty times was no better. |
| The places of a single token share fields in nets of over 4,096 places too | 32,401 states of as many places: 6.5 s for 19 (busy) |

The late successors were the surprise. At every turn of a round, fifteen threads are in the middle of a visit. Their successors went to the round after the new one,
so each wave of states split in two that never met again.

The long pauses were page faults. Memory that this virtual machine has never touched costs 2 to 3 s a gigabyte. The parallel collector grew the old part by half a megabyte
at a time under a lock, so only one or two of its threads faulted at once: 300 MB took 25 ms in used memory, and 500 in new.

## What was dropped

| Tried | Result |
|---|---|
| No round begins while a thread is still in the one before the last | Transfer's work fell to between 1,080 and 1,190, but it was no faster. The controller took 33 s for 21. |
| Admitting by the next round's size alone, without the markings being visited | Pallets' work rose by 12% |
| G1 | Pauses of 0.3 and 1.2 s, but growing the large tables still took 0.9 and 4.8 s. It also wastes up to half of a region for each table. |
| `AlwaysTenure`, `UseCondCardMark`, `Tier3DelayOn`, all compiler threads from the start, no tiered compiling, the default inlining | Within the noise |
| Memos of 16 MB; 5,000 or 600 words at once | Within the noise |
| One thread: `MinHeapFreeRatio=70` | Pallets' pauses halved, but the heap grew to 7 GB |
| One thread: the parallel collector | Pauses of 15.6 s for 11 |
| One core: no loop unrolling, no on-stack replacement, no traps | Nothing, or up to 30% slower |

These trials were switches in throwaway commits, and are not in the history.

## One thread

I found no large gain. The C++ figures of 18 s for transfer and safety are those of another algorithm, tiles of bits. The C++ kernel that was shared between threads needs 216 and 65 s.
On pallets and vehicles no method but the fetch of a marking's slot (9 and 16%) has over 7%.

| Share of the work | Transfer | Safety | Controller |
|---|---|---|---|
| Adding to visited sets | 39% | 18% | 58% |
| Of the whole, in markings where no time passes | 12% | 3% | 37% |
| Images | 37% | 25% | 34% |
| Offers | 23% | 49% | 4% |

## Where the time goes, and what is next

Of vehicles' 10.5 s (quiet), 0.8 pass before the team starts, about 0.6 while code is compiled, 1.2 in the checkpoint, 0.7 in growing tables and 6.5 in bursts. A visit costs
a team about 1.6 times what it costs one thread: a third of its time is in the shared tables, and a tenth in repeating what another thread's memo has.
Safety waits 2 s after its count for one path, which takes a core 7 s.

1. Several owners with a team each. It needs an outbox for each thread, batches that are taken in by all threads, and one seat for each node. Nothing of it is built.
2. Checkpoints. One of pallets makes 4 GB of garbage, since each batch is copied about ten times, and a third of its time is compression. One thread's second checkpoint took 15 of 130 s.
3. Offers that the lane's own thread applies, with no compare-and-set and no cache lines that change cores.
4. Visited sets of markings where no time passes could be filled in once, at the end. The table above bounds the gain.
5. `SpeedUp` expects 3 times from a team of 16 until its meter has seen a few seconds of it. Its factor of 1.75 for the work happens to fit.
6. Nodes of one core were not tried with the later compiling, since they warm up beforehand.
