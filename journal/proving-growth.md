# Proving that a place grows without end

A model is called unbounded when a random walk returns to an earlier state with more tokens. Hand-written models showed
where that fails: a queue that fills faster than it is served, beside six lamps with periods of 14 to 46, and a counter
beside eight unrelated timers. The whole state repeats only when all timers line up. Three such models were still being
explored after 12 s, at 4 to 21 million states.

The walk now also runs in the cone of each of the four places that gained most: only the transitions that can affect that
place, and no switches. The three models are refused in 5 to 10 s of whole-process time, on a machine too busy for the
figure to mean more (load near 50; a model of two states took 2 to 3 s).

The rest of the net can stop the cone in one way, by a loop that takes no time. So a timed cone counts only if the
structure rules such a loop out, by the analysis that the warning about zero-time cycles uses.

Not found by either walk: growth that passes through a test for an empty place, such as a batch that doubles each round.
That is undecidable in general. Such a model ends at the memory limit or at `--max-states`.
