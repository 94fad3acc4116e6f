# Sizing generated models

## The problem

A night must have a fixed mix: a largest configuration near a requested size, 60/25/15% of the states by class, and no edit
far past the largest. The generator tries thousands of candidate lines and edits for one night, so it needs the size of
each at once, up to 2e9 states.

## What was tried

Each formula was fitted by ridge regression, on the logarithm of the count, to random lines of every pace and layout. The
error is the factor between estimate and count, by five-fold cross-validation over lines.

| Formula | Short timers, median / p90 | Long timers | Windows |
|---|---|---|---|
| Product of each instance's phases, with weights by kind; lines up to about 2e6 states | 1.51 / 3.00 | 1.79 / 5.28 | 1.76 / 5.70 |
| With the share of phases that a step can lead to, tied timers and common rhythms, and the template faults below mended (`1cabca1`) | 1.12 / 1.40 | 1.46 / 2.61 | 1.10 / 1.34 |
| Refitted with lines up to about 3e9 states (`63a93eb`, in use); configurations above 1e7 | 1.18 / 1.54 | 1.17 / 1.46 | 1.11 / 1.41 |

The last fit used 1,657 lines, counted by a throwaway explorer, by composition and by exploration. Another 62 gave no
count within their limit and were left out, so the largest long-timer lines are under-represented. Untimed lines are
within 1.05 / 1.18. The worst long-timer miss is 37x too low, on a mode that bypasses a station next to a buffer.

Counting candidates by composition was not built. It would be exact, but the files for a seed would then depend on
whether composition succeeds, which would favour the models that it is good at.

## Wrong guesses

- The first outliers were faults in the modules, not in the formula. A conveyor's short cut had a shorter timer than the
  normal way, which then never fired. Its replacement did not signal the hand-over and so copied parts. A cell could skip
  its check while the gauge still ran.
- Common factors in the loop times of neighbours were expected to cut the count everywhere. With long timers they do so only
  between the feeder and the first station: further on, upstream delays supply every offset.
- The first short timers gave 3.7 successors a state at 1e7 states. Instant decisions, windows of one unit and more
  branches raised that to between 6 and 7 at full size, still short of the 8 that was wanted. Untimed lines have 13 and
  long timers 2.

## Real nights

Five seeds not used for fitting, 300 revisions, `--largest 2e9`, counted by composition. The estimates for each were
2.0e12 states and 60/25/15%, within one point.

| Seed | States | Yesterday's largest | Largest of the night | Loose / shared / slow | In changed lines | Successors a state |
|---|---|---|---|---|---|---|
| 101 | 1.4e12 | 9.3e8 | 5.8e9 | 46 / 29 / 26% | 40% | 6.1 |
| 102 | 2.4e12 | 2.8e9 | 3.9e9 | 60 / 29 / 11% | 44% | 6.6 |
| 103 | 2.6e12 | 2.0e9 | 2.9e9 | 51 / 34 / 15% | 40% | 7.2 |
| 104 | 2.5e12 | 3.4e9 | 5.3e9 | 63 / 26 / 11% | 45% | 6.8 |
| 105 | 2.1e12 | 2.1e9 | 2.7e9 | 68 / 19 / 13% | 46% | 6.1 |

All 119 mistakes gave a deadlock, and no rename changed a count. Generating a full night took 4 to 7 s on a busy machine.
