# Starting the JVM

All figures are from a 32-core machine that was busy with other work, at the load given. Variants were run in turn.
Compare within a table only.

## The start-up cache

A check of an 8-state model took over a second, against a target of 0.5 s locally and 1 s on a cluster. A log of class
loading showed about 3,300 classes, and no single slow step.

The JVM alone, `examples/pusher.tnces`, seconds as median (least) of 7 runs, load 27:

| Option | Local, `--no-reuse` | Resident MB | Client of a cluster |
|---|---|---|---|
| No cache | 1.31 (1.02) | 138 | 1.81 (1.28) |
| One AOT cache for all commands and the node (6754be4) | 1.07 (0.76) | 163 | 1.52 (1.07) |
| The same without class linking | 1.15 (0.79) | 168 | 1.39 (1.10) |
| One dynamic CDS archive | 0.78 (0.61) | 149 | 1.13 (0.91) |
| An AOT cache for each role | 0.70 (0.48) | 80 | 1.01 (0.81) |

The first guess, one AOT cache, was wrong: the JVM loads every linked class in a cache before `main`. With 10,000 of
them `java -version` took 0.40 s instead of 0.04 s. So there are three caches: local, client and node. The price is the
first start, 30 s with the build on two cores.

What did not help, or not enough:

- Mapping the cache at its preferred address, and switching off picocli's converters: no change beyond the noise.
- picocli is compiled for Java 5, so the JVM does not cache it, and it takes about 40% of what is left. Rewriting its
  class files to a newer version gave 0.59 s against 0.66 s (least of 11, load 82). That is too little for shipping a
  changed library.
- Method profiles in the cache gave no gain, so none are recorded.

Through the launcher at load 69, median of 11: 0.95 s locally against 1.80 s without the caches, and 1.23 s on a cluster
against 1.90 s. Checking that the build is current takes 0.03 s. No run on an idle machine is in this file.

## Working while the arguments are parsed

A log of class initialisation showed picocli taking the first third of a small check, on one thread, and Jackson's and
TLS's set-up following it in steps of 0.1 to 0.2 s. Two threads now do that set-up meanwhile. picocli is also on the boot
class path, where it is neither searched for nor verified.

Through the launcher, empty store, seconds as median (least) of 7, load about 60. The processor time stayed the same.

| `check pusher.tnces` | Before | After |
|---|---|---|
| Local | 1.03 (0.85) | 0.94 (0.77) |
| Local, `--json` | 1.19 (0.96) | 0.98 (0.78) |
| Local, `--json --no-reuse` | 1.19 (1.09) | 0.96 (0.83) |
| Cluster, `--json` | 1.24 (1.17) | 1.02 (0.91) |

In a separate series at load 70, the JVM alone took 1.10 s as it was, 1.02 s with the boot class path, 1.15 s without
any verification, 1.48 s with a dynamic CDS archive and 1.68 s without class linking.

A later log showed the main thread waiting 70 ms for the first search for a logger, which opens every jar, and 20 ms for
the size of the memory. Two more threads now do those and parse a sample model. An installed copy, empty store, median
(least) of 15, load 39:

| `check pusher.tnces` | Before | After |
|---|---|---|
| 32 cores | 0.65 (0.52) | 0.55 (0.43) |
| 2 cores | 0.66 (0.51) | 0.69 (0.52) |

Both "after" figures had a further thread that loaded picocli's classes. It was left out, since 32 cores took 0.54 (0.45) s
without it. A later series at load 6 gave 0.74 (0.61) s before, 0.64 (0.50) s after, and 0.68 (0.49) s from a checkout. Two
compiler threads instead of the JVM's choice gave 0.55 (0.42) s. That was left out, since the same command also checks whole nights.

## The collector

The launcher began with the serial collector and a young generation of 64 MB, for a small footprint. A collector log of
a local night showed half of the time in pauses. 300 revisions, largest 1e8 states, empty store, 8 threads, one run
each, load 50 to 60:

| Collector | Night, s | Pauses, s | `kanban8 --no-reuse`, resident MB |
|---|---|---|---|
| Serial, young 64 MB (until 81c9bff) | 17.4 | 8.6 | 1,171 |
| Serial, young 256 MB | 13.2 | 4.6 | not run |
| Parallel, young 64 MB | 18.9 | 6.3 | not run |
| Parallel, young sized by the JVM | 8.9 | 0.5 | 1,735 |
| G1 | 10.5 | 0.6 | 1,606 |

No one setting wins both. `check --no-reuse` and clients keep the serial collector. Everything else has the parallel one,
with the young generation limited to an eighth of the heap so that it fits a node of 4 GiB. The same night on four
nodes of two threads took 8.0 s with it and 10.6 s with the serial one.

## A JVM that fails

The JVM exits with 1 when it cannot start, and also when it runs out of native memory later. Our 1 means a finding, and the
launcher had replaced itself with the JVM, so nobody could tell them apart. No JVM option changes that code.

| Option | Why, or why not |
|---|---|
| A trial start before every command | A second JVM for each check, and it misses a failure that comes later or only sometimes. |
| A trial only when Java options or limits are set, or a remembered trial | Guesses at the causes. |
| The JVM as a child that reports a finding as 101 | Exact. Signals must be passed on, and SIGKILL needs the kernel's parent-death signal. Chosen. |

A node is the exception: systemd and `cluster ps` want the JVM's own process id, and its 1 was never a verdict. It gets the trial.

## A small check beside 0.4.0

A line of four stations took 1.49 processor seconds with 0.4.0 and 1.64 s with 0bf5e892, in means of twelve runs in turn on three busy cores. Half of either is the compilers'.
Sixteen profiles of each showed two needless costs. Without them the check takes 1.57 s.

| Cost | Milliseconds, without its compiling |
|---|---|
| A subcommand that inherits picocli's provider of the version calls it at once, which digests the jar. 0.4.0 did so too. | 26 |
| The first `toString` of the options' record, for a run's name | 21 |

The rest is spread thinly: the scheduler of the one-node cluster takes 23 ms more than the old one, and 940 more classes are loaded. All 59 models of the comparison take 1.00 times the processor time of 0.4.0 in the geometric mean.

[Chains](words-in-groups.md#chains) took 1.0 to 1.2 times in that run, and 1.3 times under the profiler. Three timers without a common factor spend 0.54 s on diagrams and 0.18 s on the trial, and then 2.8 s on words, where 0.4.0's search
of single states took 1.8 s. An earlier turn would save half a second at most, and risk turning plants whose sets are only young, so it was not tried.
