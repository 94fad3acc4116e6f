# What the fixes for correctness cost in time

22f48e5 and bd3d4dc took turns, three times each, on an idle virtual machine with 32 AMD EPYC cores. The night is
`generate night --revisions 60 --largest 3e7 --seed 3`, on empty folders. A figure is the median in seconds, with the range.

| Run | 22f48e5 | bd3d4dc |
|---|---|---|
| `check --threads 8 --memory 8g` | 6.8 (6.2 to 9.0) | 6.3 (5.7 to 6.8) |
| `cluster up --nodes 4 --threads 2 --memory 2g` | 4.7 (4.5 to 4.9) | 5.0 (4.8 to 5.2) |
| `check --cluster` on those nodes | 9.8 (9.3 to 10.8) | 10.2 (9.5 to 10.7) |

No night differs by more than its noise. On 59 models with known answers, one thread each and on a busy machine, 2947127 gave the
right answers in the same processor time as 22f48e5.

Not timed: a night of 300 revisions, many machines, and the special cases that the files `bug-*.md` name under their costs.
A first benchmark gave no figures for the cluster, since one of its models needed more than the limit on both commits.

The same local night took 5.7 s (5.6 to 9.0) on 22f48e5 and 5.8 s (5.6 to 6.7) on 6016940, timed in the same way. Judging a failing property twice is not timed: the model for it had a mistake.

On 4fefcd4, timed in the same way, that night took 6.3 s (6.0 to 6.7) against 6.1 s (5.9 to 9.1). On one thread `fifo_8` took 4.7 s (4.4 to 4.7) against 4.3 s (4.1 to 4.5),
and `plc_8` 7.0 s (6.6 to 7.9) against 6.6 s (6.3 to 8.0). The ranges overlap, but the pruning of rival transitions may cost some percent.

On 56f265a, timed in the same way, the local night took 6.9 s (6.3 to 8.2) against 5.9 s (5.9 to 6.6), and on the cluster 12.7 s (12.2 to 13.0) against 10.9 s (10.3 to 10.9).
So the fixes may cost up to a sixth. Other load on the host fell mostly on the new code's runs, which waited 30 to 78 s for a processor against 2 to 6 s. An untimed model in those runs was too large for the limit on both commits.

## The fixes after 0.7.0

0.7.0 against 92896a96, on 32 idle cores, three runs each in turn, each with an empty store. The night is a generated factory in milliseconds (seed 11) and 60 revisions, with `--verdicts-only`.

| Seconds: median (range) | 0.7.0 | After the fixes |
|---|---|---|
| The night | 77.8 (77.5-85.5) | 77.2 (77.1-77.4) |
| Three revisions with `--against`, on that store | 18.0 (17.0-19.2) | 17.6 (17.3-17.9) |
| Processor time of both | 1,407 (1,373-1,472) | 1,395 (1,395-1,409) |

The verdicts were the same. The night ends with the 60 s that one faulty revision gets for its other verdicts, so the processor time says more.
On 59 models with known answers, counted on one thread, none was wrong or slower at 939d9eba, and the mean ratio was 1.0.
