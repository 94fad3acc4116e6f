# Timing the features of 0.7.0 as a new user

A model that had written none of the product followed the manual, timed each feature, and made about 50 usual mistakes.
It saw no wrong count or verdict, no crash and no internal error. It compared the verdicts with no other tool.

**Method.** Commit f4cc1fde, on a 32-core machine that others kept at a load near 100. Each figure is one run, so only large gaps mean anything.
Local commands had `--threads 2`. The cluster was three local nodes of one thread each. Its HTTP times include a script that packs the files.

- *Small* is a washing line of two tanks and two modes, with 404 states.
- *Factory* is `examples/factory` with `--verdicts-only`: 40 modes in milliseconds.
- *Plant* is the same line written out by a generator, with a seed that nobody had used.
- *Ring* passes one token through N stations, in a ring of M modes. It has few states, so it shows what the size of the text costs.

## On one machine

Seconds on the clock, with processor seconds in brackets. A command that only names a mistake takes 0.5 (1.3).

| Feature | Small | Large |
|---|---|---|
| `check` with units, arrays, modes and the library | 1.9 (4.7) | The tutorial's modes, 192,920 states: 1.2 (3.8) |
| `--verdicts-only` | 1.8 (4.3) | Factory 17.1 (32), plant 15.6 (30) |
| `--only` one station | 1.5 (2.9) | Factory 9.3 (20) |
| `--fail-fast` with a planted bug | | Factory 2.2 (6.7) |
| A sweep | 6 values: 3.3 (6.9). 201 values: 14.2 (56) | Factory, 3 values after an earlier check: 14.1 (43) |
| The gate, with or without `--accept` | 1.1 (3.1) | Ring of 400 modes, both models new: 25.1 (73) |
| IEC 61499 | The sorter with its plant: 1.5 (3.3) | 18,020 states and 29 million edges: 2.0 (5.2) |
| `simulate` | 1,000 steps: 1.3 (2.0) | Factory, 1,000 steps: 2.4 (4.6). 25,000: 4.9 (8.3) |
| `replay --chart` | | Factory, 113 steps: 1.2 (3.3). 25,000: 3.6 (5.8) |
| `diagram` | 0.5 (1.3) | Factory 1.8 (3.2) |
| `export` as Parquet | 1.9 (4.6) | 4.5 million edges: 3.9 (11) |

## Through a cluster

Seconds on the clock. The command costs 0.4 to 0.7 s more than HTTP, which is about the start of its JVM.

| Feature | Command | HTTP |
|---|---|---|
| Small: check, `--verdicts-only`, `--only` | 1.1, 1.2, 1.0 | 0.7, 0.8, 0.5 |
| Small: the gate with `--accept` | 1.1 | 0.6 |
| Small: IEC 61499 | 1.2 | 0.8 |
| Small: sweeps of 6 and 201 values | 1.8, 12.0 | Not offered. One value: 1.0 |
| A large line, new | Plant 10.1 | Factory 14.1 |
| The factory again | 1.1 | 0.8 |
| The gate on the plant, each with another edit | 19.0 | 13.4 |
| The factory's result | 0.7 | 0.01 |
| `status` with 25 and 226 jobs | 0.7, 0.6 | 0.02. The list of jobs: 0.04, 0.05 |
| `report` with 25 and 226 jobs | 0.6, 0.7 | Not offered |
| `result --junit` of 226 jobs | 3.4 | Not offered |
| Draining an idle node | 1.6 | 0.02 for each request |
| The page | | 0.003 for its HTML, and 0.13 for a trace's timeline. No browser was timed. |

## How the time grows

Processor seconds for the ring.

| Size | Count | `--verdicts-only` | `simulate` |
|---|---|---|---|
| 10, 100, 1,000 and 3,000 stations | 2.4, 4.6, 17, 53 | 20 for 1,000 | 4.8 for 3,000 |
| 40, 400 and 1,000 modes | 6.7, 25, 64 | 7.2 for 40, 26 for 200, **77** for 400 | 6.1 for 1,000 |

**The worst gap was the proofs on many modes.** Each cluster of modes asked the board about the questions of all modes, and each answer scanned all modes again.
That is cubic, and was 40% of the samples at 200 modes. `PathGoal.wantedAmong` now skips the questions of other modes first.
For 400 modes, in alternating runs without the start cache:

| | Processor seconds | On the clock |
|---|---|---|
| Before | 74, 78, 80 | 40, 45, 46 |
| After | 31, 30, 33 | 15, 14, 20 |

The change alters no answer, so no test fails without it. At 40 modes it was not timed, and little is to be gained.

These gaps stay:

- `undo` in `simulate` follows the run again from its start: 0.13 s each after 5,000 steps of the factory. A script of 2,000 single `walk` lines takes 12.5 s for the same reason. Counterexamples are far shorter, so no states are kept for it.
- Each value of a sweep costs the small line 0.25 s of processor time, mostly for judging and tracing its takt. The table shows no trace.
- With 1,000 modes, a tenth of a count's samples compare the scopes of local properties.

## What was mended

Each has a test that fails without it.

| What the user did | Before | Now |
|---|---|---|
| Wrote `configuration Wash`, and forgot `[Recipe]` | **It passed,** with one configuration, no switch and no warning. The heavy recipe was never checked. | A switch on a mode that no configuration has is refused. A mode that no switch names still goes unnoticed. |
| Wrote `T#300ms` | `#` began a comment: "unknown constant 'T'", or **silently that constant** if there was one | Refused, with the right form |
| Replayed a trace after changing the unit | Its waits were read in the new unit: "entry 1 is not an edge" | Refused, with both units |
| Loosened a bound from 5 s to 6 s | "within 500 to ... within 600". A diagram showed an instance's arguments in the same way. | Times |
| Changed one bound of the factory | 40 lines, some of them cut off within the new bound | 5 short lines, one for each recipe |
| Wrote `keep tank` for an array | "has no such instance" | It says that this is an array. |
| Reversed an interval | "[200, 190]" | "[2000ms, 1900ms]" |
| Gave `diagram -o line.svg` | Graphviz text under a picture's name | Refused, with the command that draws it |

Joining equal edits alone would have gained little on the factory, since its formula differs with each outage. Telling a changed bound without its formula made them equal.

The manual said that `cluster up` restarts nodes. It only starts those that are down, so a drained node stays drained. It also left out that a sweep steps by one unit, and that the API takes times only as numbers of units.
