# Kept graphs, and stages of a keep group

## The problem

An edited invariant was answered from a list of markings, but only after a timed search of at most 4 MiB of them. After composition it cost a
cold check. An edit to one configuration of a `keep` group had the whole group computed again.

## One diagram for every method

Invariants and guards read only the marking. So each method leaves a decision diagram over groups of places, whose edge weights count the states.
Composition merges its values by marking. An owner sorts its packed markings and never unpacks them. A place that follows from an invariant gets
its tokens as a sum over several levels. One query reads all of them, and skips the goals and claims that the kept task had too.

| Listing a search's markings | ns a marking | |
|---|---|---|
| The list before: moves, unpacking, differences | about 8% of `bottling_8` | 1.2 MB there; the diagram takes 0.2 MB |
| Diagram, sorted by fastutil | 170 | The sort took 75 |
| Diagram, with a radix sort over the used bits | 105 | The sort takes 20. `agv_8`: 1.1e7 markings, 2 MB |

The answer waits for the listing, since the owners leave with it and cannot reach the store. Compressing a composition's diagram, the second
labelling and the writes are in the background.

The witness search was first given 2 s on any composed graph. On a line that composes in 3 s that made a failing invariant cost 1.7 times a cold
check. Compositions under 10 s now go straight to their stored states. On an explored graph the search had no limit at first, and so left out
the hard paths that only owners find, backwards. It now gets a tenth of the task's time there too.

## What keeping costs, and when it is done

No edit of a night touches only an invariant, so there a kept graph is pure cost. Threads' processor seconds in a medium night of seed 3, on four one-thread
nodes of a busy machine, at `effb85d`:

| | Seconds | Of |
|---|---|---|
| Listing 2.7e7 markings | 5.9, or 220 ns each | 204 for the searches |
| Copying compositions' diagrams, two thirds of it for the stages | 5.2 | 95 for the compositions |
| Compressing and storing, in the background | 2.7 | 559 for all |
| Looking for a graph, and then for stages | 0.5 and 0.5, but 22 and 18 ms of waiting a task | |

The first limit assumed 105 ns, which holds only for compiled code on an idle machine, and doubled it for a group's fullest owner. That allowed 29%, and a third
for any untimed task with an exit. `giants/pallets` gave 32 MiB, just more than a cluster stores as one value, so it was listed and sent for nothing.

| Option | Outcome |
|---|---|
| List after the answer | Not built: the nodes and their memory go to the next task with the answer |
| List only with `--keep-graph` | An edited invariant would always cost a cold check |
| **List if that adds under 7% and 8 MiB. Otherwise store a graph without diagrams, which makes the next search of the same dynamics list at any cost** | Chosen. Such a plant pays for one more search. `--keep-graph` and queries list at once. |

Large values are stored in pieces of 4 MiB, and the two look-ups run side by side. The first 100 revisions of that night then took 20.0 s and 95 CPU-s, against
20.1 s and 96 at `4f94e73`, which kept no diagrams. Other changes lie between the two.

## Queries and export

A query was first one task for the whole model, like any property, and no check had computed that. A count of markings adds up over `keep` groups, so each is asked
by itself. Seconds on a local cluster of three nodes, single runs:

| Model | `check --keep-graph` | A query |
|---|---|---|
| `giants/pallets`: 2.0e9 states, 9.6e7 markings | 152 | 2.0 to 3.0, with a trace; 2.0 with one node killed |
| A medium night's base: 40 configurations | 5.2 | 0.3 to 1.3 |

Export still walks the graph. No method stores edges, so it would have to find and label each one from a kept graph too. That is 83% of its samples on a line of
2.6e6 states; the queue and the table of states, which are all that a kept graph could replace, are 4%.

## Stages

[Lemmas](lemmas-for-clusters-of-modes.md) have since replaced these.

Cutting a group into tasks would need every engine to start from a set of states and to hand one on. Composition instead stores each strongly connected
set of configurations under the canonical form of all that is upstream. The order of levels depends on the whole task, so the stored order is imposed.
Outgoing switches were in the key at first, so that adding one missed: 1.2 times a cold check, and 0.8 without them.

## Measurements

Processor seconds of the whole process on one core of a busy machine, single runs. The floor is the JVM's start, reading the model and a stored result.
The transfer lines have nine stations; the second has a faulty one.

| Plant | States | Empty store | Invariant holds | It fails | New exit | Floor |
|---|---|---|---|---|---|---|
| Pallet loop, explored | 1.5e8 | 31.2 | 2.5 | 3.3 | 2.8 | 1.9 |
| The same on three nodes, all nodes' time | | 88.6 | 1.2 | 1.2 | 2.3 | |
| Transfer line, composed | 5.1e11 | 29.7 | 2.6 | 3.8 | 4.5 | 1.5 |
| Transfer line, composed | 1.8e11 | 6.0 to 8.4 | 2.6 | 5.7 (cold 10.3) | 9.0 (cold 11.2) | 1.6 |

On the last line most of what remains is compiling, and the search for a deep path.

| Other edit | Warm | Empty store |
|---|---|---|
| A timer downstream of a one-way switch from that line | 5.2; on three nodes 2.8 | 9.2; 8.4 |
| One station's timer in that line, with all other module spaces stored | 6.1 and 7.7 | 7.2 and 7.5 |

## Forty products in a cycle of changeovers

Each changeover keeps an outfeed belt. With `keep`, and after the slash without, on a busy machine:

| Plant | States | User seconds on one thread, mean of two | Wall seconds on three, single runs |
|---|---|---|---|
| Transfer line of five stations, composed | 1.1e8 | 17.6 / 13.6 | 10.0 / 3.6 |
| The same with six | 1.3e9 | 22.8 / 15.7 | 21.6 / 10.1 |
| Pallet loop, explored with `keep` and composed without | 9.6e6 | 18.2 / 15.0 | 7.2 / 2.2 |
| A larger one, explored | 4.4e8 | 296 / 271, on three threads | 156 / 104 |

So `keep` adds at most half to the work. But a composed cycle has one core, where the forty tasks without `keep` have all.

## Unchanged modules

Stored module spaces give nothing measurable, here as in `where-the-nights-gain-comes-from.md`, so the text report no longer counts them. They are still
stored, since `components_reused` is part of the interface.

The second idea was to store a sub-assembly's nodes and fixed points. It can save no more than the making of those nodes that the earlier composition made too. So every
node got a hash of its structure, and one module's timer was lengthened by 1. The share of the new composition's edges that lay in known nodes:

| Line | For each module in turn, % | At best, on average |
|---|---|---|
| Six transfer stations | 17, 17, 23, 66, 89, 94 | 2.0x |
| `safety_8` | 17, 62, 85, 90 | 2.7x |
| `rotary_8` | 23, 53, 61, 60, 70, 84, 84 | 2.6x |

Those bounds take all work to be in proportion to the nodes made, and storing, loading and compiling to be free. They are still below the 3x that was sought, so it was not built.

## Checks

20,000 chains of six edits each agreed with the plain interpreter at `effb85d`. So did 1,000 with lost writes, flipped bits and fingerprints of 8 bits at `a9339c9`.
There, 28 checks were also killed while they wrote to the store, and the edits checked after them agreed with `--no-reuse`.

## Not done

An explored task keeps no clock sets, so its stages and its temporal properties are computed again. Composed configurations in a cycle work on one core.
