# A quarter of the memory

[Judging on disk](judging-on-disk.md) left three things open: a job that sat until its limit after a node was killed, two plants that missed the aim in a quarter of ca673bfc's memory, and two traces that
ca673bfc found in 1 MB and we did not.

## The job that sat

Three nodes of 7 MB judged vehicles of 1e7 states. A kill after 16 s, with the states on disk, cost only a new attempt. A kill after 7 s, before the first lack of memory, left the task queued and both other nodes idle.
So my guess of a lost letter between slices was wrong. The scheduler waited five minutes for any missing node before it allowed the disk, a rule from when the disk could not judge properties.

| Option | Verdict |
|---|---|
| Always go to disk at once | Not built. A search of an hour would take three for the sake of a restart of 20 s, since it never returns to memory. |
| **Wait only if the rest of the five minutes is less than twice the search's time so far** | Chosen. That is about what the disk adds. The same kill now gives the answer in 29 s. |

A task that then fails on disk still waits for the node, and so does one with `--spread`.

## What filled a small memory

I expected diagrams. An account by class, printed at each lack of memory, showed tables whose size ignored the limit.

| Change | What it took before | Its gain |
|---|---|---|
| An empty queue of letters is freed if room is short, and letters are batched sooner | 620 to 770 of 1,024 KB. Each slice has a queue, so each finer division needed *more*. | Both traces are found in 1 MB. |
| The caches of operations take at most a quarter of the limit. That changes nothing from 64 MB on. | 2 to 4 of 8 MB | With the other two, the transfer line is decided in 8 MB at its first try on disk. Not timed alone. |
| Plans are forgotten once they exceed what is free | With the layouts, 2.5 of 8 MB | Not timed alone |

The smaller batches could have a size of 0, which hung the test that gives slices no memory. I had not run that test.

## Result

Processor seconds in user mode of `check --no-reuse --method explore --threads 1`, on a machine with a load of up to 80 on 32 cores. On disk the kernel adds 2 to 16%. ca673bfc's time is that with 3 GB, and its memory
the least of a few that gave both verdicts. The three runs of a row are of builds between the changes above and the one below. All verdicts and times are equal.

| Plant | ca673bfc | `--memory` | Now | Times as long |
|---|---|---|---|---|
| The earlier entry's transfer line, which I tuned on | 32 MB, 10 | `8m` | 23, 23, 23 | 2.3 |
| Its safety line | 200 MB, 74 | `50m` | 131, 138, 144 | 1.9 |
| Its pallets | 900 MB, 152 | `225m` | 240 | 1.6 |
| `transfer`, seed 11 | 24 MB: 8, 10, 10 | `6m` | 26, 26, 27 | 2.7 |
| `safety`, seed 12 | 150 MB: 36, 38, 40 | `38m` | 131, 135, 143 | 3.6 |
| `agv`, seed 14 | 800 MB: 94, 97, 98 | `200m` | 91, 97, 105 | 1.0 |
| `rotary`, seed 15 | 700 MB: 97, 98, 106 | `175m` | 68, 76, 78 | 0.8 |
| `pallets`, seed 13 | over 700 MB, 82 | `175m` | **492 when 600 s by the clock ended it**, with both verdicts and no trace | **over 6** |

Those with a seed come from `reachline generate model --family FAMILY --seed SEED --states 5e7`, with two properties added:

| Family | `live` | `leads to` |
|---|---|---|
| `transfer` | `s1` | `feeder.ready leads to s1.finished within 1000` |
| `safety` | `c2` | `c1.finished leads to c2.working within 50` |
| `agv` | `m1` | `m0.working leads to v0.at1 within 1000` |
| `rotary` | `head3` | `head0.working leads to table.turning and nest6.good within 2000` |
| `pallets` | `g4` | `g4.working leads to g9.vacant and g5.moving within 10000` |

## The miss, and its limit

The last plant was slow in memory too: I stopped it after 233 s. Its response fails by a cycle, and the brief search for stays counted only new nodes, of which its small shared sets make few.
A repeated move now counts as at least 24 words. It then takes 160 s in memory, **still twice ca673bfc's time**. The earlier pallets, whose response holds, take 44 as against 42, and on four threads 157 against 161.
On disk they took 240, where the earlier entry has 168. Those are single runs at different loads, so a false alarm may cost that much.

| Part, seconds | In memory | In 175 MB |
|---|---|---|
| The count | 9 | 73 |
| The passes, with their reading and writing | 131 | 203 |
| Of those, the passes on clocks, mostly the brief stays | 62 | 67 |
| Of those, the two searches for cycles of markings | 25 | 35 |
| The JVM's collections and other work | under 5 | 195 |

The aim is 330. The passes on disk are within 1.6 of their time in memory, which is their roofline. Two things stand between: columns are new heap arrays at each load, so a small heap is collected in full again and again,
and about 90 s go to proving a bound that does not exist. Pages that are used again would end the first, and would alone about meet the aim.
