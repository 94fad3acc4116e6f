# Refuted: a composition with timers near 2^30 is very slow or cannot be cancelled

A lead from a tester that is a model.

Ten models with such timers were checked with `--method compose` and by default: alone, in windows, beside short timers, on `anytime` and forced transitions, on an unmarked place, and forty at once.
Composition answered, or gave up with "a component has too many states", within 4 s for all but the last. That one ended at its `--time-limit`, and on a cluster the node was idle a second later.
The models that ran into the limit by default have a clock that takes some 1e9 values beside a short cycle, and so as many states.
