# Grain and order of components

Figures are work, in millions of diagram edges visited, unless they have a unit. The machine was busy.

## Which way up

The same order can cost seventy times more upside down, since time is saturated only below components at rest.

| Model | Feeder at the bottom | Feeder on top |
|---|---|---|
| `line3-long-timers` | 20 | 91 |
| Generated, long timers, 1.8e8 states | 5.0 | 344 |
| Generated, long timers, 1.6e7 states | 2.1 | 88 |
| Generated, long timers, 2.3e7 states | 20 | 13 |
| Line of 40 stations, short timers | 3.1 | 77 |

So components that are busy from the start go low. That is a guess, which a ring or a line that pulls its parts can
defeat. As insurance, a run that passes 24, 96, 384... is interrupted for one upside down with a quarter of that work.
It cost too little to measure on the slow lines of three nights, and 37% on the hardest hand-written lines.

Moving every component that never rests to the bottom helped a stop signal read by five slow stations (114 to 24), and
ruined a line with two polling stations (1.1 to 89). Only those that read no input are moved.

## Order

Canonical tasks have no declared order, so the order is searched for: least total span of the signals. Two faults showed.

- In a `keep` cycle, spans counted levels that a configuration does not have, and a chain came out folded. Spans now
  count only each configuration's own levels.
- Moving single vertices gets stuck where a station is four of them. With ten stations and a robot, all split into basic
  modules, there was no answer in 3 s; ordering a coarsened graph first gave 8.9. It also took `SharedMemory-PT-000010`
  from no answer in 2 s to 0.05 s.

## Grain, and sub-assemblies

| Model | Basic modules | Stations | Pairs of stations |
|---|---|---|---|
| 12 stations, short timers | 1.4 | 0.6 | 110 |
| 6 stations, long timers | 49 | 107 | |
| 3 stations, long open windows | 7.3 | 75 | |
| 4 stations, long timers, a feeder that never misses | no answer in 3 s | 149 | |

Stored sub-assemblies of neighbours lose badly: a pair has nearly the product of its stations' states, which the diagram
would have shared. A composite stays whole up to 500 states. On the slow lines of three nights, limits from 1 to 4,000
gave 8.0 to 9.0 s; on the hardest hand-written lines, 1, 100, 250, 500 and 4,000 gave 14, 13, 13, 12 and 21 s.

Weighted classes were not built. Levels have tens to hundreds of states, and the cost lies in phases that neighbours can
tell apart, which classes cannot merge.

## Where a night's gain comes from

Three test nights of 300 revisions (largest 1e8, seeds 21 to 23, not used for tuning), at `4da09bf`. The CPU seconds of
the first two rows are whole-process, on an idle machine of 32 cores. Those of the last two are the composing thread's
alone, with the compiler warm, on the busy one.

| | Loose | Shared | Slow |
|---|---|---|---|
| `--no-reuse`, **4** revisions, 16 threads | 446, 356, 363 | 141, 125, 228 | 169, 119, 161 |
| Warm, **300** revisions, 4 threads | 49, 42, 46 | 51, 49, 48 | 40, 25, 28 |
| States in the night / in its distinct tasks | 2.4, 3.0, 2.5 | 3.9, 2.5, 3.4 | 18, 18, 21 |
| Composing the distinct tasks, spaces kept | 1.2, 0.9, 1.4 | 1.6, 2.8, 2.1 | 9.7, 1.2, 2.9 |
| The same, every space built anew | 1.5, 1.3, 1.9 | 3.1, 5.2, 3.3 | 9.9, 1.2, 3.3 |

Extrapolated to 300 revisions, `--no-reuse` takes 190 to 680 times the CPU of the warm night. Whole results account for
about 3x of that, and composition for the rest: the warm night takes 18 to 270 times less than exploring only the
distinct tasks would. Having the spaces stored saves 2 to 3 s of a night's 120 to 140: a small space is built about as
fast as it is looked up. Most of a warm night's CPU time is not composition at all.
