# Canonical tasks, and cutting a model into them

## The key is the task

A key that only describes a task must be trusted to leave nothing out. Here the key is the renumbered, nameless task
itself, and engines run what they decode from it. A fault in the labelling can then cost a miss and nothing else.

The order comes from colour refinement with individualisation. Refinement alone cannot tell two rings of three from a
ring of six, so the search backtracks, pruned by traces and automorphisms, within five million steps. Past that it takes
the best leaf so far, which is still canonical for copies of a module and for rings.

- 10,000 random models kept their bytes when renamed, reordered and moved between files.
- The slowest of the contest nets tried took 81 ms (AirplaneLD-PT-0050, cold JVM, busy machine).

A side effect: canonical order differs between the configurations of a task, so a kept instance's places are in a
different order on the two sides of a switch. Engines are tested on decoded tasks for that reason.

## Entries that vouch for each other

A group of configurations joined by `keep` may be entered at several points, some only by way of the group itself.
Answering it for all possible entries is wrong if one is never entered; answering it again as each is confirmed doubles
the work. It is answered for all of them, and the answer counts once a chain of witnesses from the initial state confirms
each. A few random walks with the interpreter usually find the first links. Only if nothing else can make progress is
the group answered for its confirmed entries alone.

The first driver planned afresh after each answer and scanned all switches for each task: a chain of 2,000
configurations took 30 s. With an index, and one plan for each batch of answers, it takes under 2 s.

## Syncs

1,000 values of 2 KB took 0.8 and 2.0 s to store from one thread, and 0.5 and 0.6 s from eight (two runs, busy machine).
Results are therefore written in the background, eight at a time. Spaces are few, and are written before they are used.

## Naming the changed module

At first the modules whose spaces were built were named as changed. That broke when composition began to count time in
a task's longest common unit: changing a cylinder's 5 to 6 rescaled its controller, and the controller was blamed. The
store now keeps a mark for each basic module's own net, which also works when a task is explored.
