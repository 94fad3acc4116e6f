# The graph in parts

## The problem

A cluster counted a graph and threw it away. `export` searched again on one machine, with `int` ids in one table, and wrote about a million edges a processor second at 50 bytes
each ([exporting graphs](exporting-graphs.md)). A new temporal property searched the states again.

All figures are from a shared 32-core machine at a load of 30 to 130, on four cores. They are single runs unless a range is given, and runs of the same build differed by up to 30%.

## What a part holds

| Choice | Taken | Why not the other |
|---|---|---|
| Store edges, as the review proposed, or only states | States | Edges follow from a state and the net in about 150 ns. Stored, they would tie the format to the moves and guards of one engine. |
| The search's packed markings, or tokens | Tokens, as keys with some bits a place | Packed words differ between the two engines, and with the widths that a search has come to. |
| The search's `TablePiece` | A format of its own, which reads the tables through `ClockDiagrams` | The tables were about to be rebuilt. The hook is one cursor and three methods. |
| Cut after sorting, or in the owner's order | The owner's order, sorted inside a part | Markings of one group share their sets, and sorting first would repeat those nodes in many parts. |
| Files beside the checkpoints, or the store | The store, by SHA-256 | It already writes to two machines, follows changes of nodes and verifies reads. The price is its size limit. |

The first untimed writer used `VisitedSet`'s own sifting. But an owner that is sifting takes itself for one that is handing shards over, and `drain` moved the same cursor on. The seeded test found that at once.

A manifest is keyed by the task's dynamics, so an edited invariant or property finds it. Export first was to cut the model into tasks again, but the cut depends on answers, and a canonical form may differ after
a reordering. So the job, which knows its cover, joins the tasks' manifests under a key of the model.

A composed task is not explored under `--keep-graph`: a line that composes in seconds can have 1e11 states. It keeps its diagram, and the first export explores it.

## Ids

Owners could number their own states, as LTSmin does. Then ids depend on the owners, `--part` on two machines would mix two graphs, and a part that is computed again would change every file. So an id is a state's rank in
the order of configuration, tokens and clocks, turned so that the initial state is 0. A step adds a constant to a key, so the targets of one step rise with its sources: they are found by galloping from the last, and take a few bits each.

My wrong guess was that a set's diagram gives that order. Which clocks share a level depends on what the search united on its way, and a level whose first clock stops early sorts otherwise than its clocks do.

| Option | Outcome |
|---|---|
| One level for each clock | Not built: multiplies a diagram by the range of every shared level |
| A coarsest layout as the normal form | Not unique: a clock that stops early can share with two that differ |
| **Split only the levels whose order would differ** (`SortedLevels`) | Chosen. It is done by the reader, since an owner that runs out of memory in its tables would lose its count. |

The order of the clocks is still that of the search which wrote the parts, so the digest includes it. It depends only on the task, but an invariant can change a task's canonical labelling.

A step's number is a hash of its names. Dense numbers would need all steps before the first file.

## Parquet

Apache Parquet's `ParquetFileWriter`, page store and delta encoder run without Hadoop. Only a constructor with a Hadoop overload of the same arity does not compile. Its record writers take each value by itself, and a state has some 80 columns.
So `RunColumn` spells its own runs, and a column costs nothing while its value stays.

| Model | States | Edges | Parts | Export, processor s | Edges a processor s | Bytes an edge, with the states |
|---|---|---|---|---|---|---|
| `giants/transfer` | 1.3e9 | 5.6e9 | 28 MB | 1,059 | 5.3e6 | 0.72 |
| The same, first version | | | | 1,198 | 4.7e6 | 0.72 |
| `transfer_8` | 7.9e7 | 3.2e8 | | 46 to 61 | 5.3e6 to 7.0e6 | 0.35 |
| `pallets_8`, first version | 7.4e7 | 1.2e8 | 14 MB | 55 | 2.2e6 | 0.80 |
| `kanban7`, untimed, first version | 4.2e7 | 4.5e8 | | 75 | 6.0e6 | 0.03 |

| Change, on `transfer_8`, three runs in turns | Processor s |
|---|---|
| First version | 58, 60, 56 |
| Mapped files read through one unchecked segment, which the profile put at 11% | 65, 60, 66. Reverted. |
| With that, edges collected by their steps, instead of sorted and gathered afterwards | 61, 46, 49 |

The room is guessed from 32 stretches of 8,192 states. With 64 of 2,048 the guess was half too high; now it is 130 MB for 115.

## On a cluster

The command loads the graph itself, and treats the nodes' idle threads as further threads of its own. So the digest, the folder and the resumption are the local ones, and the export ends even if the whole cluster does.
With five nodes, of which two were killed, one a catalog member, and a third frozen during the export of `transfer_8`, the files equalled a local export's byte for byte.

Making it a job was the alternative. That would share the cores fairly, but a result would have to hold gigabytes until a client fetched them.

## What keeping costs, and what it saves

| Processor seconds | Count | With parts | With parts and the diagram of markings, as `--keep-graph` has it |
|---|---|---|---|
| `giants/transfer` | | | 156, where a default check takes 150 |
| `pallets_8` | 21 | 28 | 33, where a default check takes 26 |
| `kanban7` | 9 | | 42, before unpacking lost a fifth of that |

The aim of 1.3 times is missed for untimed tasks, which find a state in 200 ns. Unpacking, packing and sorting it takes longer. Tables from each `PackedField` straight to the key's words would spare the first two.

A query with `EF AG` on `pallets_8` takes 40 s from the parts, and 41 s with a search. That plant visits each marking about once, so loading and counting cost two thirds of its search, and the backward search is half of all. On `giants/transfer` it takes 28 s in place of 125, and 10 s in place of 51 on the clock.
The count is repeated for the sake of the goals. The counts themselves could come from the manifest.

## Not done, and how

1. **Checkpoints as parts.** Give `KeyedMarkings` a second column of sets, for the pending ones, and let `Shards.snapshot` be `parts`. `PartReader` and `Router.restore` already take parts on any owners. Measure first: a `TablePiece` goes to
   its owner unread and keeps its counts, and cutting parts costs about 0.3 of a search of many markings. Keys of tokens would let a checkpoint outlive a wider encoding. Untimed checkpoints append a log, and should stay as they are.
2. **Slices on disk** follow, since they are snapshots.
3. **Backward searches that load parts.** Start from `NumberedGraph`, not from the owners' tables. Its sorted rows already lie on disk, and the targets of a step are in the order of their sources. Cut the rows into slices by key. A named set is one more
   column of a slice, stored as `PartDiagrams`. A turn loads a slice and the columns of the few slices that its steps lead to, finds the moves anew, takes preimages until nothing is new, and marks the slices that lead into it.
   Slices by the leading places are left by few steps only if those places change seldom, so order the places as `BitCensus` does. Only then can the samples and follow-up counts go.
4. **A lost part costs an exploration of the whole model.** The manifest knows its task, so a job could name the tasks to run again.
5. **Every node of an export loads the whole graph**, and one thread merges each configuration's runs. Splitters from a sample of keys would divide both. All files pass through one member.
6. **A graph must fit the store**: `--store-limit`, or 2 GiB a node, in two copies. A local export pins its parts in a temporary file, and so has no such limit.
7. **Nothing ran on 32 cores**, so the 90 s for the giant transfer line are not measured. Four busy cores took 298 s, of which about 4 s loaded the graph.
