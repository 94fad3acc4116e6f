# The baseline

The baseline is commit ab995fe, tagged `baseline`: the first with every part of the first version, the generator and the benchmark.
Composition and the encoding's hints were built alongside and were already in it, so **it is no naive baseline**. The gap
to it shows what later work changed, and not what reuse gains; for that, see
[Where the night's gain comes from](where-the-nights-gain-comes-from.md).

## Against 967f0c8

A virtual machine of 32 AMD EPYC cores that ran nothing else. The commits ran in turn under the `bench` of 967f0c8, three times each
after one untimed round, on seeds never used before. Both generate the same files. The commands are in
`docs/performance.md` at db93b1b. The baseline's first answers were saved, and all later runs gave the same.

In the first series the virtual cores waited 108 to 229 s a round for the host's. It was run again for that reason, and they then waited
under 7 s. The manual quotes the second.

| Each run | ab995fe | 967f0c8 | ab995fe, busy host | 967f0c8, busy host |
|---|---|---|---|---|
| **Warm night on 16 nodes (seed 9901), s** | 7.29, 6.71, 6.26 | 5.24, 5.28, 5.51 | 11.85, 10.60, 11.62 | 8.25, 8.51, 8.60 |
| Processor time, s | 191, 178, 166 | 140, 141, 145 | 235, 224, 232 | 174, 182, 180 |
| Peak memory, MiB | 4,191, 4,088, 4,120 | 4,196, 4,219, 4,228 | 4,019, 3,959, 4,007 | 4,233, 4,221, 4,231 |
| A revision's median, s | 0.62, 0.44, 0.63 | 1.53, 1.12, 1.29 | 0.85, 0.67, 0.81 | 2.32, 2.56, 2.45 |
| Its 95th percentile, s | 1.85, 1.53, 1.59 | 2.54, 2.18, 2.34 | 2.49, 2.06, 2.55 | 3.72, 4.02, 3.97 |
| First counterexample printed, s | 3.48, 3.16, 3.07 | 4.13, 3.92, 4.81 | 4.58, 4.15, 4.44 | 6.26, 5.55, 6.44 |
| **Cold full night, local (seed 9903), s** | 11.11, 10.64, 11.44 | 3.95, 2.99, 4.48 | 18.27, 17.01, 16.64 | 6.43, 7.27, 6.51 |
| **One configuration, explored (seed 9902), s** | 13.07, 11.59, 13.41 | 10.36, 11.52, 11.11 | 16.33, 15.20, 15.70 | 13.45, 13.78, 14.40 |
| Resident bytes a state | 4.66, 4.68, 4.68 | 4.20, 4.22, 4.19 | 5.16, 4.76, 4.82 | 4.27, 4.19, 4.22 |

- The night on nodes is 21% shorter, and the local one 64%. They take 2% and 23% more memory.
- On nodes, a revision takes twice as long from its submission; [the baseline submits later](a-nights-overheads.md#against-the-baseline).
  The first counterexample is printed a second later, which that does not explain.
- The large configuration takes 15% less time and 10% less memory.

## Earlier series

Each is from another machine of the same kind, so compare only within a row.

| Series | Result |
|---|---|
| 925da88 against ab995fe, warm night of seed 8801 | 6.7 s against 7.8 s; 5.3 GiB against 4.1 GiB; a revision's median 2.4 s against 0.6 s |
| The same, 794,259,810 states of seed 8802 | 18.9 s against 19.2 s, with ranges that overlap |
| Checkpoints on 16 nodes at 4bafd2a, Kanban-PT-00010 | 15.9 s against 15.1 s without, or 5%. |
| The same at 309e42b and at a5cac38 | 16.3 s against 13.9 s, and 16.2 s against 13.8 s: 17%. The run without them had become faster. |
| The fullest of 64 owners at 4bafd2a | 1.00 to 1.04 times the mean |
| The same at 309e42b and a5cac38 | 1.02 to 1.32. On 16 owners, one run of 15 reached 1.25. |
| The 15 contest nets at 44fc29a, with LTSmin stopped after 60 s | Over 9.0 times as fast in the geometric mean, and 1.5 at least |
