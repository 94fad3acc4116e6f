# Draining nodes without losing the store

**Problem.** A model acting as a tester sent `TERM` to all nine workers of twelve nodes, and started nine new ones. Only 2 of 40 configurations were reused (18.3 s, against 0.6 s), since members hold no part of a large cluster's store.
`TERM` was also the only way to empty a node, and `tasks_queued` was 0 with 2,096 jobs waiting.

## Keeping the store

| Option | Judgement |
|---|---|
| Members always hold a third copy | It would outlast a kill of all workers too. But it puts a night's syncs on the catalog's disks, which is why members were spared. Not built. |
| A leaving node makes both copies anew | A rolling restart would move every value. Not built. |
| **A leaving node sees to one copy on a node that stays** | A node that leaves alone copies nothing, since the other home has the value. The usual repair makes the second copy. |

The leader leaves stopping nodes out of the store's layout, and takes the members in once too few others stay. A leaving node refuses offers, as one with a full disk does. Otherwise two leaving holders would each see the other's copy, and both go.

On real processes, the same release of nine workers now reuses 40 of 40 (3.1 s on new, cold nodes; the first check took 10.2 s). One run. A store of gigabytes was not tried: `TERM` allows 25 s, so recent small values go first, and `cluster drain` has no limit.

## Where "drained" is kept

In the node's process, which tells each leader. So it needs no record in the catalog, and a restart ends it. Sending the farewell of `TERM` for ever was the smaller change, but is wrong:
a stopping node still counts for the cluster's size, so with 397 of 400 drained the members would have taken no work. Draining a worker under a factory night took 2.6 s, with the command's start.

## Sizing

The manual said 300 MB beyond `--memory`. With `--memory 500m`, 600 small jobs took four nodes from 230 to 260 MB up to 970 to 1,080 MB. One node's heap held 690 MB, of which 50 MB were live:
the old generation grows to its limit without a full collection, on purpose, since a pause holds up a whole group. A lower limit would refuse large models, and a collection while idle would not lower the peak.
So nothing was shrunk, and the manual now states the heap's limit plus what the JVM takes.

## What a test as a user found

A model acting as a tester drained a node of a spread search, workers that had become members, and the leader. The search went on from its checkpoint, and 40 of 40 configurations were reused.
Draining every node was accepted, and jobs then waited for ever, so the last node is now refused. Two faults were found by reading: a leaving node called itself empty if the staying ones were silent for 2 s,
and a drain ended with an error if a new leader had not yet heard the node.
