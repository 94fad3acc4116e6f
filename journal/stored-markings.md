# Answering an edited invariant from stored markings

## The problem

An edit to an invariant of a plant of 1.3e8 states cost 115 processor seconds, against 137 from an empty store. One key covered both
a task's dynamics and what is asked of it.

## The design

Invariants and guards read only the marking, and plants have few markings. While it counts edges, each owner lists its markings
with their numbers of states and four flags. A query evaluates the new formulas on those, corrects the edges for the outgoing
switches, and has `WitnessSearch` find the paths.

- The second key is the canonical form of the task without invariants and optional outgoing switches. Making the one canonical order
  ignore invariants would have lost stored results of symmetric nets. Instead the value carries its writer's numbering.
- Keeping the clock sets too would be about 0.4 bytes a state, 500 MB for the largest line below, and answers no further question today.
- An urgent outgoing switch stops time, so it belongs to the dynamics.
- A standstill depends on paths. The kept one holds if the same markings have ways out. If not, and a state is at rest or
  urgent, the task is searched again.
- The first limit was 12 MiB before compression. It shut out `bottling_8` and `festo/faults`, whose lists shrink 18 and 7 times. It now
  applies to compressed pieces, which also bounds the heap.
- The store is asked only where history shows a search, so tasks that compose pay neither the second labelling nor the read.

## Measurements

Processor seconds of the whole process on one thread, single runs on a busy machine. The last column is the floor: the JVM's start, reading the model,
and a stored result.

| Model | States | Empty store | Edited, holds | Edited, with a tighter bound | Stored result |
|---|---|---|---|---|---|
| The largest transfer line of a night | 1.3e9 | 105 | 3.3 | 3.8 | 2.3 |
| `festo/faults` | 7.3e8 | 20.1 | 3.3 | 4.4 | 2.4 |
| `plc_8` | 1.1e8 | 14.3 | 2.6 | 2.8 | 1.6 |
| `bottling_8` | 1.0e8 | 9.1 | 2.2 | 2.1 | 1.4 |
| `fifo_8` | 9.9e7 | 8.2 | 2.5 | 2.6 | 1.5 |

Above the floor that is 70 to 100 times less for the first, 9 to 20 for the next three, and 6 to 7 for `fifo_8`. What remains is cold code.

| Model | Markings | Stored | Listing, as a share of the search |
|---|---|---|---|
| `plc_8` | 43,089 | 0.17 MB | 0.6% |
| `festo/faults` | 260,313 | 1.9 MB | 2% |
| `bottling_8` | 1,440,577 | 1.2 MB | 8% |

## Not done

Composition leaves no markings, nor does the search of a net without clocks. An edit to the dynamics gains nothing from this.
