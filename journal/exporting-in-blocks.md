# Exporting in blocks

## The problem

[The graph in parts](graph-in-parts.md) wrote 4.1 to 5.5 million edges a processor second on 32 cores, where the aim is 5. Keeping an untimed graph more than doubled its check, where the aim is 1.3 times.
The export's profile was flat: each state went by itself through the step rules, its targets' diagrams and some 80 columns.

## Each change

Processor seconds of the walk alone, from single profiles of a share of the transfer line with 5.6e9 edges.

| Change | Before | After |
|---|---|---|
| Up to 256 states of a marking at once, clock by clock. Windows are plain loops, and all edges go down the target's diagram together. On 3.4e8 edges. | 39 | 22, 27 |
| Our own writer of Parquet's differences, on 1.2e9 edges | 17 | 7 |
| Runs in a plain array, and a small table before the dictionary, likewise | 13 | 4 |
| Buffers that are used again, in place of 35 bytes of garbage an edge | | Not timed alone |
| Keys as sums of a constant for each field's value, on Kanban's 4.2e7 states | 7.9 | 3.4 |

Blocks give a net without clocks nothing: the walk of a quarter of Kanban took 15 and 18, where a quarter of the whole had taken 13.5. Text formats ask for blocks of one state, and so keep their order. I did not time them.
The price of blocks is that `StartWindows` says again what `Stepper` says for one state. The seeded test holds it to the interpreter, edge for edge.

My wrong guess was that the first change would do. On 32 cores whose host was busy it took the export from 1,500 to 1,650 processor seconds to 990 to 1,190, with up to a third in the kernel.

## Result

| Export | Edges | Processor seconds | Millions a processor second |
|---|---|---|---|
| The transfer line, 32 threads on a quiet machine, in 24, 25 and 29 s by the clock, at 0.72 bytes an edge | 5.6e9 | 676, 702, 773 | 7.2 to 8.3 |
| `generate model --family transfer --states 3e8 --seed 21`, not tuned on, 2 threads | 6.2e8 | 41, 44, 45 | 14 to 15 |
| The pallet loop, one thread. It took 46. | 1.2e8 | 36, 36, 37 | **3.3** |

The pallet loop has 1.6 edges a state and 7 states a marking. Compiling, collecting and loading take 13 s, which leaves 11 s of the 24 that the aim allows. Its walk takes 23: 7 to find targets, 4 for the states'
columns, 3 each to list the states, to find the enabled transitions and to write the edges. Only blocks that span markings would change that.

## Keeping

An untimed owner read and sorted its states twice, for its diagram and for its parts. The parts are now cut from the diagram's sorted rows, which spares 2.5 of 6.8 s on Kanban.
One division in place of three to read a key spares 0.5 more, and finding by XOR where two rows part 0.4.

| Processor seconds, one thread | `check` | With `--keep-graph` | Before |
|---|---|---|---|
| The pallet loop, in three pairs | 23.1, 18.8, 13.9 | 23.9, 20.1, 20.8 | |
| Kanban with 7 cards | 8.8, 7.7, 8.9 | **15.6, 13.8, 12.7** | 18.7, 20.5, 20.0 |

In the pallets' profile, parts and diagram take 1.4 of 21 s, so the last pair is the machine's noise. Their earlier 1.5 times came from before parts kept their markings packed.

Kanban misses the aim, at 1.6 times. It finds a state in 90 ns, so 0.3 of that is 27 ns. Reading a state out of the hash table alone takes 30. Sorting takes 8, the diagram 20, the parts 18, and fresh pages for the rows 30.
Parts that were the table's own bytes would meet the aim, but would be far larger, and every reader would pay instead.
