# Packed states in shards

## Problem

The search in shards first had one way to hold states: a set of clock values for each marking. On a line without timers
that took 3,700 ns and 151 bytes a state, where the release took about 200 ns and 4 bytes. So the packed kernel had to
become a second `StateSpace`, whose shards move, are checkpointed and are resumed through batches alone.

Every figure here is from a machine with 15 to 50 busy threads on 22 cores. Repeats differed by up to 1.5x in wall time,
and by about 1.1x in processor time.

## Checkpoints

| Option | Why not, or why |
|---|---|
| A whole snapshot | It grows with the graph. With 20 units of search for one of saving, a failure loses most of a long run. Not built. |
| A bit in each slot for "not yet saved" | Every checkpoint still scans the whole table, and slots get wider. Not built. |
| Keep the new states in memory until the next checkpoint | 5 s of one thread are about 200 MB. Not built. |
| **A log for each owner, and a snapshot of the queue** | Chosen. The log is written as it fills, and synced only when a checkpoint needs it. |

The log has every state that ever entered the owner's table, pending or not. A state that moves is logged again by its
new owner, so a checkpoint never needs the files of a worker that left, and a resumed run makes fresh copies of
everything. Restoring a state twice changes nothing. Edges are counted as states are expanded, so the counts travel as a
batch of their own.

## Moves

The release sent its logs again. Here the table's hash is inverted: a pass over the slots decodes each state, and closes
the gaps of those that leave. They leave in the order of their keys, which would crowd one end of a smaller table with the
same hash. So each table has its own seed.

The pass costs about 65 ns a state, half of what finding the state did. I blamed stalls from writing a slot just before
reading its neighbour, but reading a whole slice first and closing it up afterwards took 56 to 83 ns, so it was dropped.

## Which kernels stay

One thread, processor time, in one JVM, on a line of four stations without timers (3,240,000 states):

| Successors from | ns a state | Bytes a state |
|---|---|---|
| Module tables (`encoding.part`) | 200 | 3.7 |
| `GeneralKernel` | 1,401 | 7.4 |
| Sets of clock values | 3,691 | 151 |

Both packed kernels win by more than 1.5x, so both stay. Neither has step rules of its own: they ask `Stepper`.

With clocks, as whole processes on one thread:

| Plant | Module tables (db93b1b) | Sets of clock values |
|---|---|---|
| `agv_8` | 18 s, 575 MB | 54 s, 1,001 MB |
| `pallets_8` | 31 s, 1,480 MB | 29 s, 579 MB |

What would tell the two apart is how many states one slice of work on sets gains. After 400 slices that was 2,900 on
`agv_8`, 6,100 on `safety_8`, 13,000 on `rotary_8`, and over 20,000 on seven other plants. A trial before every timed task
would cost 0.2 to 1 s, so the change would have to be made in a running search, as for an outgrown encoding. That was not
built, and `TaskSpaces` gives every timed task to the sets. So nothing reached the clocks in the packed kernels, and they
were removed. Commit 1bda481 is the last with both them and their tests.

## Against the release

Whole processes under `--no-reuse`, in seconds of wall time. Every count was exact.

| Model | Threads | db93b1b | Now | Peak MB, db93b1b and now |
|---|---|---|---|---|
| `kanban8` | 1 | 29.7 | 29.0 | 904, 931 |
| `kanban8` | 8 | 3.4, 3.8 | 3.3, 3.3 | 1,148, 1,138 |
| `phil15` | 1 | 6.8 | 6.4 | 251, 266 |
| `phil15` | 8 | 1.3, 1.3 | 1.5, 1.8 | 312, 320 |
| Five stations without timers (97,200,000 states) | 1 | 11.5 | 15.0 | 364, 390 |
| The same | 8 | 5.9, 8.3 | 8.7, 9.7 | 564, 587 |

The line's processor time differed by only 12 to 17%. The 68 contest nets with fewer than 3e8 states, on four threads, took
1.15x the time and 1.08x the memory in geometric mean; the 15 with over 1e7 states took 1.09x and 1.03x. Many of the
smallest took 0.1 to 0.3 s longer. The search for a path is part of that, and has been guided sooner since.

On eight one-thread nodes of one machine, with 80 busy threads beside them, the job's own seconds:

| Model | db93b1b | Now |
|---|---|---|
| `kanban8` | 5.1 | 7.4 |
| `phil15` | 1.8 | 3.5 |
| AutoFlight-PT-05a | 3.8 | 5.3 |
| SwimmingPool-PT-03 | 3.5 | 3.6 |

The logs show the gap: a task ran on one node for 1.65 s before it was given the others, and handing over seven eighths
of what it had found by then took another second.

## On disk

`kanban8` with `--memory 96m`, one thread, against about 30 s in memory:

| Option | Seconds | Peak MB |
|---|---|---|
| `shard.spill`, which saves and loads a slice as batches, for either kind of shards | 211 | 2,550 |
| Tables written and read as they lie in memory, with mail on disk for those that are out | 63 | 280 |

The second took 10.8 s on four threads, against 5.3 s in memory. It splits a table in two whenever it may not grow, by a
hash of about six low bits, and never inserts a state again when a table comes back. It was not merged, since it would
be a second mechanism beside the first. The first has since come to 82 s: see [states on disk](states-on-disk.md).
