# Counterexamples from composition

## The problem

Saturation keeps no distances, so a path needs a second search. Going forward a unit of time at a time gives the quickest
path, and takes a few milliseconds for most goals. But it builds just the sets that nested saturation avoids: for a
deadlock hundreds of units deep in a line with long timers it took ten times as long as the count, or gave no answer.

## What was tried

Figures are the whole task's work, in millions of diagram edges visited, with the length of the path in brackets. Runs
were cut off at 6 s, on a busy machine. The lines have long timers and an exit that wears out.

| Search | 3 stations | 4 stations, deep | 6 stations | Generated, five modes, four deadlocks |
|---|---|---|---|---|
| Forward | 28 (142) | no answer | no answer | not run |
| Backward from the goal, within the reachable set | 35 (142) | 127 (397) | 257 (445) | not run |
| Both, with equal work (`4481ff3`) | 37 (142) | 201 (397) | no answer | 205 (up to 88) |
| The same, forward on the frontier only | 63 | 205 | no answer | 209 |
| The same, forward on all that is known | 57 | 204 | no answer | no answer |
| **A short run forward, then random walks, then both** | 26 (152) | 60 (579) | 147 (621) | 49 (up to 66) |

Backward sets stay small because the quickest way to a goal takes no needless loops. They are no cure, though: backward
alone gave no answer for a near goal in a `keep` cycle of 2e9 states, which forward meets at once.

Random walks find a deadlock that is hard to avoid at almost no cost, by a path up to about 1.6 times as long. They run
only after the forward search has had its share, so near goals keep their quickest paths, and the race of both ends
remains for goals that walks miss.

## A fault on the way

Walking back across a switch compared only the kept levels, so it could take a switch whose other levels would have been
reset. Counts were right, and the path did not replay. The first 300 random models missed it. The
test now also runs tasks in canonical order, and a switch has one preimage that checks all levels.
