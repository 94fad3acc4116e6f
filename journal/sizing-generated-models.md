# Generating realistic models of a wanted size

## The problem

The first generator's nights were too kind: composition answered 99.95% of their states. Its lines had short timers and
met only at their ends. Real lines have watchdogs, scan cycles and windows in tenths of a second, and a night of those took
574 s on 400 machines where a generated one took 15 s. The generator now has 14 families of such lines. Each needs a way to
get a wanted number of states without counting.

## What was tried

| Method | Error | Verdict |
|---|---|---|
| A product of each instance's phases, fitted to 1,657 counted lines (the first generator) | Median 1.2x, 90th percentile 1.5x, worst 37x | It took 237 fitted weights and knew one kind of line. Each new family would need a new formula. |
| Counting candidates while generating | None | Not built. The files for a seed would depend on what the engines can count, which favours kind models. |
| A table of counted sizes for each family; the nearest row's pace is scaled by a power | See below | In use: about 100 rows, and no knowledge of a family. |

The rows in `sizes.txt` were counted by an independent breadth-first explorer, on a busy machine in about 20 minutes of four cores.
`FamilyTest` counts the small ones again, so a change to a family cannot leave the table stale unnoticed.

In the night of seed 1 with `--largest 1e6`, 21 of 26 lines were within a factor of two of their estimate. The rest were at 0.2, 0.4,
0.5, 3.5 and 11.6 times it. The last is a furnace with a degraded mode, which multiplies its states by far more than the three
that is assumed. No row is above 2e8 states, so a full night's three largest lines are extrapolated, and were not counted.

A night draws all durations with the counted seed, and its own seed chooses only ranks, modes and edits. Other durations would
leave the sizes to chance: see the bottling line below.

## Wrong guesses

- States were expected to grow with the pace. They do not always: three vehicles have 5.2e7 states at pace 6 and 2.7e7 at pace 15,
  and a bottling line has 3.1e7 at pace 13 and 1.0e7 at 20. Rounding decides which unit is the bottleneck. Such rows give a negative
  power, so they are left out of the table. Beyond the largest row the power is at least 2.5: the vehicles' measured 0.8 would give a
  pace of over 1,000 for 2e9 states.
- The bottling line had 92,381 states at its smallest, where about 1,000 were expected. The drawn palletiser was slower than the filler,
  so every buffer filled. Its nominal times now leave a margin, and the smallest line has 7,727.
- Two furnaces in tenths of a second pass 1.1e8 states even with windows of one tick, as the offset between them takes every value.
  The furnace's pace is therefore the clock's resolution.

## Edits that make a line a hundred times larger

A slipping pallet or a skipped scan does that, but by a factor that depends on the line and its size, so a night would have no
known scale. The edit rebuilds the line from the table instead. The one such revision that was counted grew 69 times.
An ordinary edit can come close by accident: a check added to a case packer gave 28 times the states.

Generated revisions are all valid. One with a typing error costs no time to refuse, and would make `check` exit 2 on a whole night.
