# Steps, least times, fairness and local properties

## The problem

Tried as a controls department would use it, the language could not say "from this step to that one", "not sooner than", "a retry succeeds at last",
or "each instance of this station". Small broken lines passed: a part that waited 8 passed `within 3` because the part ahead kept the press busy, and a station
that only an emergency stop revives passed `live`. All of it had to work on listed, composed and owned sets, with the logic written once.

## What the sets had to add

| Option | Why not, or why |
|---|---|
| An observer net beside the model | It changes the counts and the key of the graph, and a timer in it multiplies the states. Not built. |
| One new search for each addition | Four searches, three times each. Not built. |
| **A filter of moves on the searches that exist** (`MoveFilter`) | Chosen. A step as the response is a move that the wait does not take. So is a switch that ends a local wait, and a `rare` step in a cycle. A `fair` step and a step as the trigger are predecessors by moves that must fire it. It also replaced `ProgressPredecessors`, and two overrides of the passes. |

Owners listed a move as its target and its effect on the clocks. The effect became a label for (configuration, step, effect), so the lists keep their size.
Composition narrows its step relations by their labels. I nearly missed that a time saturation caches under the tick's relation alone: with fewer steps it needs a copy of the tick.

Only the shortest stay is new. Timed sets hold "every time up to t", and unions keep the larger, which suits no minimum. So they hold what is *left* of the longest time, and a wait subtracts.
That changed two lines of the clock diagrams, and a timer of 2e9 units costs nothing. Composition makes one layer for each unit, only as far as it is asked.

The sets cannot go forwards, so the time after a step is found by doubling and halving: "does that step lead to a state with a stay of at least t?". A forward image would need owners to send
against their subscriptions.

## Fairness

`Cycles` is Emerson and Lei's fixed point, with "does more than switch in no time" and "lets time pass" as further demands beside the fair transitions. It runs only if a property fails without fairness.
The older rule against idle switching stays for models without fairness, since owners have one pass for it that takes the place of dozens of rounds.

My first guess was that a response that needs fairness has no longest time. That is wrong: two untimed stations starve each other in no time, and the time is 0. So the bound is a question of its own.
With such cycles a stay may never end, and owners only reach states from those where it does. States in which no more time can pass are therefore taken out of the set first.

A loop for the trace must be fair itself. Each round of it fires every fair transition that it can still reach within the core. Once the rounds repeat, all their states reach the same ones.

`fair_path_exists` needs the whole graph, and would have joined the tasks of every model with a `fair` line. But a finite graph always has a strongly fair path, and faults that are `anytime` can always be left out. Only other `rare` lines need the search.

## Local properties

A property has one claim for each configuration, put to the task that has it. So tasks got several entries and exits while they judge, and a trace names its entry. Whether a wait carries over a switch is worked out from the
flat model, so the claim names no switch. Kept graphs ignore optional exits, but an exit can save a wait from idle switching, so their key for such a verdict has the exits' guards.

The claims of one property share one search. A line of 1.2e6 states in 40 modes, one thread, on a busy machine:

| Four `leads to` | Explored | Composed |
|---|---|---|
| At the top level, release 0.4.0 | 40.0, 46.0, 40.7 s | 10.8 s |
| At the top level, now; beside the runs above | 39.9, 47.5, 39.0 s | 10.6 s |
| In the station's module, 138 claims | 49.2, 59.3, 66.6 s, beside 41.5, 54.4, 62.6 s at the top level | 11.3 s |

With two `live` that fail in 69 configurations, each trace at first searched again: 76 to 90 s explored. Traced together, it took 71 s.

## What the tests missed at first

The random claims agreed with the listed graph at the first run. Counting showed why that meant little: in 120 seeds fairness decided 8 verdicts, and 5 had a least time above 0, since those models soon stop.
`CyclingLines` has 101 and 211, and a test holds it to such counts. The whole checks found the one defect: the bound on rows of switches did not expect an exit.
