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

Compiling adds about 0.5 s to a process. The answer waits for the listing, since the owners leave with it and cannot reach the store. So it is done
only where it adds at most 8%. An untimed search at 130 ns a state does not qualify, and keeps nothing. Compressing a composition's diagram, the second
labelling and the writes are in the background.

The witness search was first given 2 s on any composed graph. On a line that composes in 3 s that made a failing invariant cost 1.7 times a cold
check. Compositions under 10 s now go straight to their stored states.

## Stages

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

Forty products of six stations in a cycle of changeovers that keep the outfeed belt (1.4e8 states) took 14.5 and 16.2 s, against 8.2 and 11.3 s without `keep`.
Nothing was changed for that; composition answers both.

## Unchanged modules

Stored module spaces give nothing measurable, here as in `where-the-nights-gain-comes-from.md`, so the text report no longer counts them. Keeping a
sub-assembly's nodes and fixed points was not tried. A tick spans all levels, so the sets below an edited level depend on its timers, which leaves little hope.

## Not done

An explored task keeps no clock sets, so its stages and its temporal properties are computed again. Configurations in a cycle work on one core.
