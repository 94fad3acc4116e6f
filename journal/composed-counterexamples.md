# Counterexamples from composition

## The problem

Saturation keeps no distances, so a path needs a second search. Going forward a unit of time at a time gives the quickest
path, but builds just the sets that nested saturation avoids. On plants the goal is often "all buffers full", which needs a long run of
fast stations upstream and slow ones downstream. Sampling the stack showed the search taking 15 s on a changeover line of 8e7 states
that was counted in 1.3 s, and then running out of a 1.5 GB heap. A deadlock of 100 philosophers had no path after 40 s.

Work is in millions of diagram edges visited, or their equivalent. The machine was busy throughout.

## Searches on sets, and random walks

The whole task's work, with the length of the path in brackets. The lines have long timers and an exit that wears out.

| Search | 3 stations | 4 stations, deep | 6 stations | Five modes, four deadlocks |
|---|---|---|---|---|
| Forward | 28 (142) | no answer in 6 s | no answer | not run |
| Backward from the goal, within the reachable set | 35 (142) | 127 (397) | 257 (445) | not run |
| Both, with equal work | 37 (142) | 201 (397) | no answer | 205 (up to 88) |
| A short run forward, then random walks, then both | 26 (152) | 60 (579) | 147 (621) | 49 (up to 66) |

The last was released first. Walks find a deadlock that is hard to avoid, but not a goal that needs many lucky choices.

## A guided search, state by state

The reachable set says exactly which markings meet the goal. A state's *distance* is the number of tokens by which it differs from the
nearest of them. The distance alone has long plateaus, since moving a part down a line brings no token nearer. So, as in width-based
planning, states that show something new go first. The search's own work, with the length; "none" is no path within 10.

| What counts as new, among states of equal distance | Transfer, 8e7 | Changeover, one goal | Safety, 1e8 | Rotary, 4e11 |
|---|---|---|---|---|
| A value, then a pair of values, never seen | 1.0 (78) | 9.2 (124) | none | 0.4 (50) |
| The same, markings before clocks | 1.3 (90) | 9.5 (289) | none | 0.2 (50) |
| The rarest marking of one level | 8.4 (85) | none | none | 0.2 (50) |
| The rarest value | 1.5 (95) | 1.7 (158) | 7.9 (97) | none |
| The rarest pair of markings | 2.8 (92) | none | none | 0.2 (50) |
| **The rarest pair of values**, before the distance | 0.8 (78) | none | 3.5 (111) | 0.4 (50) |
| **The same, added to the distance** | 0.7 (88) | 0.3 (144) | 2.4 (111) | 0.5 (50) |

The last two fail on different goals, so one search has a queue for each. Clocks matter: the drift between two stations shows only in
the pair of their values. Counting over all distances at once was worse on most models.

Each further change, by itself:

| Change | Gain |
|---|---|
| Branch off the paths to earlier goals | A changeover line's 40 goals: 7.7 s to 0.3 s, with paths up to twice as long. So each goal first gets a short search of its own. |
| Weigh 16 moves against a token in the second queue | The longest of 40 paths on a smaller changeover line: 758 to 273 moves. With 6 moves, 406. |
| The same in the first queue | 273 to 206, and 185 to 133 on the large line. On one of five such lines it took 2.7 times the work. |
| Put an expansion aside at the first best state, with sparse markings in the distance | 200 philosophers: 15.8 s to 1.9 s |
| Give the search on sets turns, and abandon it at a limit | A contest net whose path the sets give at once: work 193 to 22 |

Branching only off paths that were found afresh, or only off their first part, shortened nothing.

## What is left

Paths to far goals are not the shortest. On one changeover line they have 470 moves on average, and those of the first release had 250 to 340 on
that line and its sibling.

## A fault on the way

Walking back across a switch compared only the kept levels, so it could take a switch whose other levels would have been
reset. Counts were right, and the path did not replay. The tests now also run tasks in canonical order.
