# Composition invented events

## The problem

A model of two modules had 2 states and 6 edges by composition, and 1 and 2 by the interpreter. Spontaneous transitions that reach
the same levels share one relation. The relation began at the highest level that *one* of them reaches, but followed all that they
force *together*. Two of them can complete an `and` that neither completes alone, and so reach a higher level. That level was left out,
its events were never constrained, and the levels below could take them as present.

## Why no test showed it

The random models wired events along the order of their instances, with few conjunctions. `DenseModels` gives every transition of a model
a random rank, and lets it follow any of lower rank, so events cross between instances in any order. The old code is wrong on 5 of its
first 3,000 models.

## What was tried

| Fix | Result |
|---|---|
| Begin the relation at the first level of its own support | Right on 3,000 models. But a module with 40 conjunctions that no single step can complete now had 2^40 moves. It had passed only because the fault hid its level. |
| Also follow only the union of what each starter forces | Passed that test. 3 of 200,000 models ended with an internal error: a conjunction outside the union still read its drivers' signals. |
| **Also group only starters that supply the same triggers to the same conjunctions** | Together they then complete no more than alone, so the set is closed and no wider. |

The first fix alone makes answers right, whatever the grouping. The last only keeps relations small.

The wrong guess was that 3,000 models had confirmed the second fix. A change to the relations needs the long run.

## Stored results

A corrected build would still have served the stored wrong count. The version of the store's files was raised, which discards every kind
of value on every node, and so was that of a task's bytes, under which results and checkpoints are kept. Module spaces were never wrong,
but they take a fraction of a second to build, and one rule is easier to trust than a list of exceptions.
