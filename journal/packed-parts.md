# Parts that stay packed

## The problem

Keeping a graph should cost at most 1.3 times its count. On 16 threads it cost 1.9 times for the giant transfer line, 2.7 for the pallet loop and 3.8 for an untimed net.
[The first parts](graph-in-parts.md) held tokens. Of the pallet loop's 78 processor seconds for its parts, 27 unpacked markings, 19 packed them again and 20 sorted those wider keys.
A kept graph also got no team, since one thread of each owner cut its parts.

## The changes

Processor seconds are from profiles on a busy machine, one run each.

| Change | Before | After |
|---|---|---|
| A part holds the search's own packed rows, and tables from each field's values to tokens. Pallet loop; Kanban with 7 cards. | 78; 9.7 | 14.5; 3.6 |
| A team cuts parts, and lists the diagram of markings, on all its threads. The pallet loop's search on four threads. | 120, and 43 in the collector | 104 and 17 |
| A diagram's rows are written in short calls. Kanban with 8 cards on 16 threads. | 93 | 10.6 |

The last was a trap of the JVM. The first thread to reach its last row discards the compiled code. The others are still inside it, and from there call the interpreter until their loop ends.

Parts of an untimed net take 1.5 to 2.2 bytes a state, since each has a random share of the states.

## The export

Ranking each edge's target in its set was 43% of an export.

| Option | States a second on four threads, side by side with the old code |
|---|---|
| Each step remembers its last path | 3.7e6 for 3.8e6. I had guessed that neighbours differ on few levels, but a wait moves every clock. |
| Each thread remembers 4,096 branches, by node and value. Chosen. | 7.9e6 for 5.4e6 |

## On a machine of its own

Seconds on 16 threads of 32 cores, three runs in turns, before the short calls. The host was busy during the first two.

| | Check | Keeping, 8bf217d9 | Keeping, 8400027a |
|---|---|---|---|
| Transfer line | 7.7, 10.0, 6.3 | 17.5, 19.1, 13.5 | 9.9, 11.0, 7.7 |
| Pallet loop | 15.4, 14.1, 11.1 | 36.2, 36.7, 29.3 | 21.0, 24.8, 17.1 |
| Kanban, 8 cards | 3.6, 2.9, 2.6 | 12.6, 14.7, 11.5 | 11.5, 15.1, 10.4 |

The transfer line's export on 32 threads took 50, 50 and 35 s, at 4.1e6, 4.1e6 and 5.5e6 edges a processor second.

## The limit

Keeping reads the tables twice, for the parts and for the diagram that answers queries at once. That is 1.2 times the count where markings have many states, and 1.4 to 1.8 for the pallet loop.
An untimed net finds a state in 150 ns. Reading it back from the compressed table takes 35 ns, so two readings alone would make 1.5 times. The diagram takes 90 ns more and the parts 55: 2.2 times the count's processor time in all.
Cutting the parts from the diagram's sorted rows would save one reading and one sort.
