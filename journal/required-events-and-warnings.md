# Required events, and three warnings

## Required events

A lost event is a matter of one step, and every engine judges states.

| Option | Cost |
|---|---|
| A new kind of goal in each engine | Composition, both explorations, the search for paths and kept graphs would each need it. Not built. |
| A claim "an edge fires a driver and no reaction" | No second count, but it needs a new kind of relation in both methods, and a task with claims never goes to disk. Not built. |
| A monitor in the first task | Free while nothing is lost, since the graph is then the same. But after a loss the counts are wrong, and interim answers, kept graphs and exports would all have to know that. Not built. |
| **A monitor in a further task** (`EventMonitors`) | Chosen: no engine changes, and the task is stored and spread like any other. It counts twice. |

The line of `modes.py` at small scale, without properties, 1.24e6 states, empty store, four cores of a busy machine: 1.62, 1.73 and 1.65 s as it is, and
3.09, 3.56 and 3.46 s with *every* event input required (17 configurations then fail). Moving the monitor into the first task is the way to win that back.

My first monitor stayed empty after a loss. With k events that can be lost, that copies the graph up to 2^k times. An instant step now refills it, which
confines the copies to one moment. Without timers everything is one moment, so the 2^k remains there.

The specification does not say what a composite's required input means if no connection leads on from it. It is lost whenever it is sent, since a
silent pass is what `required` is meant to end.

Wrong guess: that listing required events as obligations was enough for `--against`. The test showed that two models which differ only in a `required` were
still "the same but for names", which skips the obligations of modules.

## The warnings

| Warning | Comes from | Rejected |
|---|---|---|
| `vacuous_property` | A flag of the verdict. A failure or a time above 0 already shows the premise. Otherwise it takes one filter of the counted set, and no fixed point. | A further task, which counts again. A hidden `EF P`, which for a local property is a backward search, and shifts every index of a property. |
| `not_kept` | One more invariant for each instance that a switch could keep and does not. Models without such an instance have the same tasks as before. | A sample of the states, which misses wear that takes many cycles, and costs each job even when its tasks are stored. |
| `absent_place` | The text alone | |

Counts on the bases at small scale, which have no such fault:

| Base | Properties listed | `vacuous_property` | `not_kept` | `absent_place` |
|---|---|---|---|---|
| `night.py --properties --modes 8`, seeds 1, 2, 3 | 26, 29, 24 | 0 | 0 | 0 |
| `night.py --properties`, seed 1 | 107 | 0 | 0 | 0 |
| `modes.py` | 45 | 0 | 0 | 0 |

Two rules are tighter than the specification. I tightened them from reading those bases, and did not count the loose forms.

- `absent_place` needs at least one of the property's places to be there, and a stand-in that no configuration has beside the missing instance. Otherwise any other line,
  or the second of two equal stations in a bypass mode, would count. A test then showed that a property which reads both names was blamed for a third instance, so reading any stand-in silences it.
- A local property is vacuous only if it is so in every entered configuration, as for `never_fires`.

Cost, from an empty store, alternately, at a load of 30 to 39 on 32 cores:

| Base | Before | After |
|---|---|---|
| `night.py --properties --modes 8` | 5.74, 5.78, 5.94 s | 6.57, 5.83, 6.56 s |
| `modes.py` | 65.2, 74.0, 77.6 s | 78.6, 75.7, 70.6 s |

The first row looked like 9%, so I timed the new code itself on that base, twice: 11 ms for all 16 premises, and 15 ms for `absent_place`, of 6 s.
The rest is the machine's noise, as far as I can tell. I did not time `not_kept` on a large model that has unkept instances: each one that is violated costs the search for a path, which no result shows.
