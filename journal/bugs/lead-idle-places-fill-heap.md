# Idle places filled a node's heap

A lead from a tester that is a model. It is real.

- **It showed:** Two states beside 500,000 idle places failed with "Java heap space" after 40 s, on a node with `--memory 64m` that stood still for up to 6 s meanwhile.
- **Cause:** `Bounds` gave each place's row a bit set as long as the place's index: 16 GB for that model.
- **Fix:** A row's places are read from its sparse vector. The bounds are the same. That model now completes on that node, and one with a million places on a node with 4 GiB.
- **Test:** `BoundsTest`, which counts allocated bytes and failed before.
- **Cost:** None measured. A node with `--memory 64m` still turns a million places away at once, by `HeapNeed`.
