# The baseline

The tag `baseline` is commit ab995fe: the first with every part of the first version, the generator and the benchmark.
Composition and the encoding's hints were built alongside and were already in it, so **it is no naive baseline**. The gap
to it shows what later work changed, and not what reuse gains; for that, see
[Where the night's gain comes from](where-the-nights-gain-comes-from.md).

## Its figures

An idle virtual machine of 32 AMD EPYC cores. `baseline` and 925da88 ran in turn, three times each, with no warm-up, on files
that `baseline` generated from seeds never used before. The commands are in [Performance](../docs/performance.md#a-night).
The first run's answers were saved, and the other five gave the same.

| Each run | `baseline` | 925da88 |
|---|---|---|
| Warm night (seed 8801, 300 revisions, 1.2e11 states), 16 two-thread processes, s | 7.75, 7.96, 7.71 | 6.65, 6.74, 6.82 |
| Processor time, s | 201, 208, 203 | 181, 186, 185 |
| Peak memory, MiB | 4,179, 4,163, 4,140 | 5,447, 5,422, 5,460 |
| A revision's median, s | 0.55, 0.61, 0.61 | 2.37, 2.10, 2.62 |
| A revision's 95th percentile, s | 1.55, 1.88, 1.71 | 3.51, 3.28, 3.83 |
| First counterexample printed, s | 3.59, 4.99, 3.21 | 4.92, 4.61, 4.95 |
| One configuration (seed 8802, 794,259,810 states), `--no-reuse`, 16 threads, s | 20.77, 19.24, 19.08 | 19.84, 18.90, 17.05 |
| Resident bytes a state | 4.82, 4.51, 4.60 | 4.09, 4.06, 4.01 |

## What they show

- The night is 13% shorter, and takes 31% more memory.
- A single revision waits four times as long. Its time counts from submission and the client now keeps 24 submissions open
  instead of 8, so the wait has probably moved from the client into the cluster. That was not tested apart.
- The large configuration's time has not measurably changed: the ranges overlap. It takes 12% less memory.
