# States on disk

All times are from a shared machine with a load of 20 to 45 on 28 cores, one run each.

## Problem

A search that filled `--memory` ended with no count: `agv_8` needs about 900 MB, and failed after 10 s with 96 MiB.

## Options

| Option | Verdict |
|---|---|
| Evict cold markings one by one | Not built. Sets share their nodes, so evicting a marking frees little, and each kind of table needs its own code. |
| Wrap every search, and spill at a threshold | Not built. Tables grow by copying, so the threshold must be under half of the memory, and a search that fits would go to disk. |
| Fail, go back to the checkpoint, and time-slice the shards | Chosen. A search that fits pays nothing, and the scheduler is asked for nodes first. It costs the work since the checkpoint. |

Each slice is one more owner in the map that the tables get, so one decorator serves both kinds of table.

| `--no-reuse` | In memory, one thread | `--memory 96m` | Slices |
|---|---|---|---|
| `agv_8` | 44 s | 103 s (2.3x) | 25 |
| `kanban8` | 18 s | 80 s (4.4x) | 31 |

Three nodes of one thread and 96 MiB each answered `agv_8` in 100 s.

These were good runs. At 5985d36, `kanban8` took 302 s on one thread, and `agv_8` had 59 of its 72 million states after 400 s.
The cause was not looked for.

Only one coarseness was measured: about 48 busy shards for each owner, chosen from a sample near the point of failure. With a hash
of the whole marking, a turn would advance by one step, so every level of the search would read and write everything.
`kanban8` spent about a quarter of its time on the last 0.2% of its states, in turns that load a slice for a few of them.

## What the first design got wrong

- **Batches do not commute.** A packed state must be restored as visited before it arrives as a successor, or it is expanded
  twice, and its edges count twice. So waiting batches cannot go into a checkpoint or a move as they are. Slices take them in
  before each cut (`Shards.settle`), which also makes the counts exact there.
- Dropping the present turn at a checkpoint would never finish a turn that is longer than the interval.
- A turn that ran out of memory was only split if the rest of the pool was free. The simulation met a neighbour that held it for
  a moment. Now it always splits.
- With `--memory 96m` the process reached 5.6 GiB, all of it dropped tables that a large heap saw no need to collect.

## When to give up

"Only a full disk ends it" does not hold for three kinds of model. With 2,388 MiB:

| Model | Without a rule | Rule | Now |
|---|---|---|---|
| A random net whose frontier is 93% of its states | Still spilling after 2 minutes, with no end in sight | No disk if over 85% are unexpanded | Ends in 27 s |
| An unbounded chain | Three states in 10 s, since each step changes the slice | Swapping may take 8 times the expanding, plus twice the time to fill the memory | Ends in 546 s, but another run had not ended after 900 s |
| The same chain | The same | A new state earns at most 1 ms of swapping | Ends in 89 s with 200 MB |
| An unbounded model that spills well | Days, by estimate, since it compresses to almost nothing | Tables of 8 times the memory, at least 4 GiB | Only met in the simulation |

The chain's nine minutes are long. A tighter rule would also end the tail of `kanban8`, which looks the same for 20 s.

The timers and buffers in the message come from a random walk, not from the tables, which are freed by then. They are ranges, and
not measured shares of the memory.

## A design for packed states alone

7ef2f6f sends cold partitions of packed states to disk. It answered `kanban8` with 96 MiB in 63 s, and 280 MB were resident.
It serves only untimed tasks, and slices serve both kinds, so it was not adopted. It is the faster of the two on that net.
