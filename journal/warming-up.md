# Warming up a new node

On one-core machines a large exploration took 41 s on new nodes and 22 s the second time. And since the owners of a spread search
work in rounds, whatever holds up one JVM holds up its group: a group of 8 lost 4 s of 22 to full collections while its heaps grew.

All figures are from processes pinned to a core each, on a busy machine whose speed drifts by a fifth within minutes. So the measure
is **processor seconds**, of the compilers' threads or of the collector, and each is one run. Where speeds are compared, the
variants ran at the same time and swapped cores twice a second.

## What a new node lacks

With the first engine, on eight nodes: 9.0 s for the first run, 3.4 s for the second and 2.2 s for the third, of which the compilers took
4.3, 1.1 and 0.3 s. There was no single culprit. The engine, the encoding, Netty, Jackson and the linking of lambdas had a sixth to a fifth
each, and TLS made no difference. On two nodes, the first job:

| Option | Seconds | Of them, compiling |
|---|---|---|
| As it was | 6.3, 7.1, 7.9 | 2.6, 3.3, 4.0 |
| `MaxInlineLevel` 5; 3 | 8.2; 9.1 | 3.6; 3.7 |
| Most loop optimisations off | 6.4 | 2.8 |
| `FreqInlineSize=100` (chosen, and in all rows below) | 5.1, 6.0, 6.5 | 2.1, 2.4, 2.7 |
| An AOT cache of classes | 4.1, 4.6 | 1.7, 2.0 |
| The same with method profiles, trained on the warm-up and two spread runs | 3.8, 4.8 | 1.9, 2.4 |
| A warm-up while idle (chosen) | 1.5 | 0.2 |

- **Profiles do not help**, because the cache holds no machine code: the compiler starts sooner, and has as much to do.
- **The cache of classes** takes 52 processor seconds to make. A node uses one that is there, and never makes it.
- **One compiler only**, on eight nodes: 6.0 s with the quick one, which leaves no way to 2.2 s, and 10.7 s with the optimising one.
- `FreqInlineSize=100` costs long runs nothing: `kanban8` took 24.6 to 30.4 s against 30.0 to 32.6 s.

## The exercises

An idle node checks generated models on a few engines inside its own process. Whole nodes, with a catalog and a leader,
would also have compiled code that a worker never runs.

The first set, two nights and 24 lines of 400,000 states on six engines, took 95 s. A third of its lines fell back to one owner, few
collected their nodes, and 8 s went to full collections, since an engine with a small pool took the heap for too large and shrank it.

Now there are twelve exercises, in 41 to 50 s with the heap's growth.

- Lines of one size took from 1 to 26 s on seven engines, so each exercise has an **allowance**, and large ones are given up half way.
- Seven engines are the fewest that relay, but spend most of their time on preparing. One exercise has them, and most have one or two.
- Each exercise has **new links**. With one group for all, the first job's connections threw away some 50 compiled methods of Netty's.
  So did the buffers that its search for leaks wraps, which is now off.
- A second night in place of two lines changed nothing that could be measured.

## The heap

Touching a page for the first time costs this machine 2 to 4 s a gigabyte. `-Xms` with `AlwaysPreTouch` would delay every start by
that, and such a heap cannot shrink for the tables of an untimed net. So an idle node fills its heap with arrays, drops them, and
forbids the collector to give the room back; the memory pool still may. The young part is a fifteenth of the old, and grows with it.

A full collection takes 0.1 s even with nothing to move. So there is one when the node is idle and a tenth of the heap is garbage, or when
a task starts on a quarter. A pool that fills its heap, as the default one does, no longer shrinks it for dropped tables.

Three nodes of 4 GiB, one job after the other; seconds on the node that had most:

| Job | Before: compiling; collecting | Now: compiling; collecting |
|---|---|---|
| Pneumatic line, 1e8 states, the first job | 0.8; 0.3 | 0.8; 0.0 |
| Transfer line, 8e7 states | 0.1; 0.2 | 0.5; 0.1 |
| Pallet loop, 7e7 states, 19 s | 0.3; 1.4 | 0.5; 0.4 |
| Guarded cells, 2e8 states, composed | 0.3; 0.8 | 0.4; 0.3 |
| A revision of a night | 0.6; 0.2 | 0.6; 0.1 |
| Transfer line, 1.3e9 states, 55 s | 0.4; 2.2 | 0.6; 0.4 |

So half the warm-up leaves a little more to compile, and the gain is in the collections. Side by side, two engines in one process
took 18.8 and 19.0 s for the pallet loop on a grown heap, and 21.4 and 23.2 s on a small one; the second time, 18.2 against 19.2 s.

## Flags that did not help

The guess was that a new model throws compiled code away. But after the warm-up, five in six of the methods that are optimised are so for
the first time: they run once a message or once a task, and reach their thresholds late.

| Flags | Gain | Cost |
|---|---|---|
| `PerMethodTrapLimit=0` | 1.6 s of compiling in the first job, against 2.6 s | Searches 3 to 9% slower |
| `PerMethodTrapLimit=1` | 0.1 s, within the noise | None seen |
| No type speculation or profiled predicates | None | |
| `Tier4` thresholds 20 times as high | 0.6 s of compiling in a spread search of 18 s, against 1.3 s | 2.9 s in unoptimised code, against 0.2 s |
| `Tier4` thresholds a third as high | None | |
| A queue that drops no tasks and has no feedback | Up to 0.6 s in the first spread search | Up to 0.5 s in the first revision |
| The optimising compiler at nice 10, after the warm-up | None in two runs on three nodes | |

The high thresholds looked like a clear gain for as long as only the compilers' time was compared, and were briefly in the launcher. The
code of a message runs with cold caches, where the counters of unoptimised code cost far more than in a loop.

`NmethodSweepActivity=0` is a precaution. The JVM drops code that has not run for some full collections, as few as 10 after a warm-up.

## What it leaves

- A job that arrives in the first seconds gains nothing, and a slow machine gets less far in each exercise.
- Every job still has about half a second of compiling on each node, and a search that makes 2 GiB of garbage meets a full collection.
- Young collections take 10 ms as a rule, but up to 150 ms, mostly in a composition.
- A node with several cores has the parallel collector, which sizes the heap by itself. A catalog member's heap is not grown.
- Generating a night cannot be broken off.
