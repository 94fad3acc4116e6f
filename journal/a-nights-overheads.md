# What a night spends beside composing

## The problem

A full night is answered in seconds, so cold code and waiting weigh more than composition. Of 153 processor seconds on
8 nodes of a busy machine, the compilers took 42, composing 35, reading and joining 26, and the store and its links 24.

Unless marked, figures are medians of three runs on an idle machine of 32 virtual cores. Compare only within a table.

## The result

A full night of seed 209, which was not used for tuning. 5a3eab3 also has the JVM flags of [warming up](warming-up.md).

| Seconds; peak MiB | 1d06273 | 5a3eab3 |
|---|---|---|
| Local, warm | 6.8; 4,247 | 3.4; 2,788 |
| Local, cold | 7.2; 4,309 | 4.2; 2,730 |
| 8 nodes, warm | 6.9; 4,435 | 6.4; 3,371 |
| 8 nodes, cold | 8.5; 4,394 | 7.3; 3,358 |

## Cold code on many threads

A local night was faster on 16 threads (5.2 s) than on 32 (6.3 s), with two thirds of the processor time. Code that is
not yet optimised updates counters that all threads share, which is the likely cause. We first tried to get out of that
tier sooner. Seed 204:

| JVM | Seconds |
|---|---|
| Default | 6.3 |
| The quick compiler only, which would slow exploration | 5.3 |
| A start cache with the profiles of another night | 5.7 |
| 30 compiler threads | 6.0 |
| Only the engine optimised | 6.4 |
| Lower thresholds for composition | 7.4 |

Reading models on fewer threads avoids the problem, and needs no flag. The same seed, at about e74f6ba:

| | Seconds |
|---|---|
| 8 threads read, and the heap has huge pages (kept) | 3.3 |
| 32 threads read | 4.9 |
| Small pages; on a busy machine, freeing the heap at the exit alone took 0.75 s | 4.2 |
| Tasks in order of arrival (kept), not those with a long forecast first (e74f6ba) | 3.5 |
| Four times as many open jobs | 3.4 |

Ordering by forecast gained less than the runs differ, and was removed.

We expected the same gain on a cluster from giving the jobs to fewer nodes of a machine. With 8 cores driving, a full
night on 8 nodes took 6.8 s against 6.3 s, and a revision's median rose from 1.9 s to 2.8 s. That was not kept.

## Waiting for the store

On a busy machine, a task held its core for 44% of the time just to wait for the store: to look again for its result,
to learn which modules are new, and to fetch and publish spaces. The first two now run beside the composition. Spaces are
still published before they are used, as promised. A node keeps what it reads in memory, not in a synced copy.

## The sample for cycles that take no time

It took a third of a job's own time, and a depth-first sample of the whole model mostly stayed in one line. Each task is
now sampled apart, and the process remembers the finding. The night of seed 201 gets 351 such warnings instead of 14.

## Against the baseline

A test night of seed 202, on 16 nodes of two threads.

| | Baseline, ab995fe | 5a3eab3 |
|---|---|---|
| Wall time, s | 6.9 | 5.6 |
| Peak memory, MiB | 3,885 | 4,186 |
| The median revision, from its submission, s | 0.41 | 1.57 |
| The median revision is submitted, from the command's start, s | 4.7 | 2.7 |
| The median revision ends, from the command's start, s | 5.1 | 4.4 |

The baseline's client submits more slowly, so its revisions wait where `work.seconds` does not count. Slowing the client
would mend that figure and no user's wait.

The memory had gone to the nodes' young generation, 128 MiB against 24. It is now 24 MiB for each thread. On seed 205 that
took the peak from 5,485 MiB to 4,248 (`baseline`: 4,316). With huge pages off, 8 nodes with 256 MiB each ran a full night in
5.3 s against 5.6 s, in 1 GiB more.
