# Eight times on sixteen threads

## Problem

[A team of 16](a-teams-pauses.md) was 6.5 times as fast as one thread on five large plants, where the aim is 8. A timeline of each run showed where a quarter of the time went:

| Seconds | Transfer | Pallets | Safety | Vehicles |
|---|---|---|---|---|
| The whole run | 6.3 to 7.1 | 13.0 | 7.1 to 10.2 | 10.0 |
| Before the team begins | 0.7 | 0.9 | 0.9 | 0.8 |
| The checkpoint | 0.4 | 1.35 | 0.3 | 1.3 |
| Collecting nodes, and growing tables | 0.8 | 1.0 | 0.8 | 0.7 |
| Paths after the count | | | 1.2 to 3.6 | |

*Quiet* figures are from a 32-core machine that ran nothing else. *In turns* means that the versions were loaded into one JVM on a busy machine, and searched alternately. Equal code then
differs by about 1% in processor time, and by up to 14% on 12 threads. Figures are single runs unless a range is given.

## Result

Commit 86f7a3bf, quiet, with `--no-reuse --memory 16g`. The runs on one thread were made side by side, eleven at a time. The last digits of all edge counts agree.

| Seconds | Transfer | Pallets | Safety | Vehicles | Controller |
|---|---|---|---|---|---|
| One thread, ca673bfc | 48.6 | 115.7 | 60.4 | 82.3 | 93.4 |
| One thread, now | 49.2 | 109.7 | 51.8 | 75.8 | 73.2 |
| 16 threads, three runs | 6.8 (6.5 to 6.9) | 12.3 (12.2 to 12.3) | 5.9 (5.8 to 6.3) | 9.8 (9.0 to 10.1) | 8.0 (7.9 to 8.0) |
| Gain | 7.1 | 9.4 | 10.2 | 8.4 | 11.7 |
| On a machine whose host was busy: one thread, ca673bfc | 56.4 | 123.5 | 65.6 | 86.6 | 102.9 |
| One thread, now | 57.7 | 114.1 | 61.3 | 84.4 | 80.7 |
| 16 threads | 8.1 (7.9 to 9.6) | 14.0 (13.1 to 14.1) | 7.2 (6.9 to 7.4) | 12.3 (10.4 to 13.0) | 9.4 (9.1 to 12.9) |

The geometric mean is **9.2**, and 8.5 on the busy host. Against the one-thread times of the last entry it is 8.6. The controller turns to [words](words.md), and owes its gain from 14 s to the work on those.
A machine's first run of pallets takes 14.5 to 15.2 s, since its memory has never been touched.

| Lines of other nights, seconds | Pallets | Rotary table | Controller | Vehicles | Store |
|---|---|---|---|---|---|
| One thread, ca673bfc | 115.6 | 67.5 | 55.5 | 13.0 | 11.9 |
| One thread, now | not run | 64.5 | 35.0 | 13.9 | 12.0 |
| 16 threads | 13.4 | 8.8 | 5.5 | **5.4** | 2.5 |

## What was kept

| Change | Gain by itself |
|---|---|
| A checkpoint's tables go through one buffer, and the thread that cut a batch makes its file. A sample decides about compression, and the compressor is linked beforehand. | A team is held for 0.6 to 0.7 s, not 1.3 (quiet). Pallets make 0.3 GB of garbage for 2.0. |
| Pending sets are fetched together, and long loops call a method for each few markings | Then 0.55 s |
| Unexpanded markings get half of the extra turns of a search for paths | Safety: 41,000 visits for 102,000. Two other lines with three goals: 52,000 for 93,000, and 33,000 for 43,000. Single goals took 60% fewer to 18% more, and the one behind a drift of clocks 18% more. |
| A goal that is sighted late joins the running search for paths | Safety's three take 41,000 visits together, and 34,000 to 52,000 each |
| Large checkpoints on a cluster are further apart | See below |
| Small tables grow twice at once, and a team's size follows a widening search sooner | 185 bursts for 235 on vehicles. I could not see either in the time. |
| A local check compiles a method after 20 calls, if it loops | 0.1 s in the mean of six starts (quiet) |
| Cheap visits are taken by quarters of a lane, not all at once | The vehicles of 13 s: 8 to 44% less processor time. Three other lines: from 2% less to 3% more (in turns). **It came after the tables above.** |

## Cheaper checkpoints cost more

The next checkpoint waited 20 times as long as the last had held the search. So writing them faster only made them more frequent, and their copies, which hold nothing up, were never counted.
Pallets on two nodes of one thread, old and new side by side, where the search itself takes 80 to 90 processor seconds:

| Processor seconds | Checkpoints | Writing | Files and all links |
|---|---|---|---|
| Before | 4 | 7.9 | 8.4 |
| Faster writing | 6 | 7.4 | 13.7 |
| Before, again | 4 | 10.2 | 9.3 |
| And large ones 60 times their cost apart, but at most the search's age | 4 | 7.6 | 10.5 |

So a group gains little processor time, though it was held for 7.2 s, not 12.7. A search on one node may wait twice its age; that was not timed. Checkpoints that hold every state cost about 6% of the search so far,
and so about 9% of a group's run. Only ones that add to the last would end that.

## Checkpoints are not parts

One stored form would be simpler. After 2e8 units of work, on one thread:

| Processor seconds; MB; MB of garbage | Pallets | Vehicles | Rotary table |
|---|---|---|---|
| Batches, before | 1.9; 119; 2,047 | 1.0; 66; 1,337 | 2.2; 81; 3,297 |
| **Batches** | 1.2; 131; 283 | 0.9; 64; 206 | 1.8; 79; 565 |
| Parts, without the pending states | 2.9; 23; 2,111 | 1.2; 8; 1,503 | 2.9; 12; 3,485 |

Sorting makes a part six times as small, and holds the search up to twice as long. A part also lacks pending sets, the sums of edges, and a group by which an owner can pass it on unread.
Links need batches anyway, so little would have been deleted. Checkpoints stay batches.

## What failed

| Tried | Result |
|---|---|
| Searching backwards for paths as soon as the count ends (9a02a3b3) | I had read a timeline as if that search had found the last path. The forward one had, and still ended first. |
| Method profiles in the start cache, trained on three lines | 0.5 to 0.6 s less on three plants, but 0.15 s more for every start |
| Tenuring at once; a young part of 512 MB from the start | 0.1 to 0.3 s fewer pauses, for more memory |
| More compiler threads, fewer loop optimisations, an early first collection, more threads for narrow rounds, ending a wave of batches early | At most 0.3 s, which the host's noise also is |
| Probing four slots with no branch | 0% (in turns, as all below) |
| Tables that are at most 60% full; split at 8 MB | 1% less; 1% more |
| Batches of 128; emptier memo records; memos four or eight times as large | From 1% less to 5% more |
| Fetching memo records before the count's tests | 4% more |
| One table for neighbouring fields of an invariant's sum | 0% |

## The limit of one thread

I found no gain in the cost of a state on pallets or vehicles. They look a marking up 335 and 353 million times, and the fetch takes 32 and 27 ns each time. A C loop that only reads
independent lines from 2 GB takes 22 ns for one line and 33 for two, and 14 ns even from 32 MB. So the fetch is at this machine's limit, and is 9 and 15% of the time. No other method has over 7%.
A large gain needs fewer look-ups. No time passes in three quarters of the markings, and a quarter of all offers repeat the pending set, as two urgent steps in either order do.

## What is left

- A team begins after 0.9 s, and runs at half speed for another second while code is compiled. So a task of 12 s gains under 5 times.
- Sets that are expanded too early: the transfer line does 1.4 times one thread's work, and the vehicles of 13 s over twice.
- `SpeedUp` still expects 3 times from a team of 16 for its first seconds.
