# Thin sets at the price of single states

[Words](words.md) have since replaced `ThinSets` and `SingleStateSearch`. Commit 48aed045 still has both.

## The problem

Sets of clock values pay where a marking gains many states at once. Small models that db93b1b answered in seconds, one state at
a time, took minutes or ran out of memory at 6543d02. The sweep's and the wide window's rows below were found later, with models written to test the first cures.

All times are single runs on one thread of a machine with a load of about 35 on 32 cores. Equal runs differ by up to 30%.

## Decisions

| Cause | Cure | Case | Before | After |
|---|---|---|---|---|
| Each new state copies a wide node of the visited set | `SingleStateSearch`, while `ThinSets` finds that sets cost more | Timers of 1009, 1013 and 1019: 3.1e6 states | over 12 s | 4.2 s |
| The same in the search for a trace | `VisitedLayers` | A watchdog, 200,000 moves | over 30 s | 6.7 s |
| The count passes over a wide node for each 64 waits | `MemberCounter`, once the passes have cost the set's size | The watchdog's count | over 20 s | 0.1 s |
| No idle time was skipped beside an `anytime` step, a kept clock or a guard on two clocks | Each has its own `Activity` | Two timers of a day, 5 to 8 states | out of memory | 0.4 s |
| A sweep shifts all waiting members whenever one is active | `MemberElapse`, once the sweep has cost as much | Three timers near 100,000, each with a choice | 23 s | 8.7 s |
| A timing and its actions cost clocks × starters, and are used once | `SmallSets`, until single states have cost as much; sparse boxes | 1,000 timers, 1,001 states | over 12 s | 1.5 s |
| A wide window beside a second clock has an entry for each moment | `SmallSets` | A fault at any moment of a day, 4 states | out of memory | 1.9 s |
| Standstills were tried a state at a time | `PathBounds` | An alarm at any of 300,000 moments | no verdict | 2.4 s |
| A goal behind a threshold looks like the start | `Thresholds`; in composition, a search for the step before the goal | Three counters of 250 | 19 s, no trace | 5.9 s |

A run that is *over* a time was stopped there. The first, third, fourth and sixth rows give the engine's own time, and the others the whole process.

Mostly a way is left only after it has cost what the other would, so that a wrong choice
loses a constant factor. Sets remain the only store, so shards, batches, checkpoints and the count know nothing of single states.

## Single states in the search

| Option | Verdict |
|---|---|
| Visited sets in layers, or wide nodes split into trees | Dropped on paper for the search. They remove the copy, but each state still passes through frontier, memo, sweep, projection and interning. That is 10 µs a state in the search for a trace, which does use layers. |
| Offer what a run of single states reaches as pending | Dropped on paper: the scattered set would then be expanded again, by the quadratic sweep. |
| **Expand singly for a bounded time, and add the result to the visited sets in bulk** | 1 to 1.5 µs a state for a few timers, and 4 µs in a line of five furnaces |

A search stops at foreign markings, at new ones and at states without a successor. So ownership and goals stay with the sets.

Half of its time went into looking states up in the visited diagram, a chain of cache misses. Expanding a visited state again is harmless, so
look-ups now thin out while all states are new. With a table that fits the cache, that took the three timers from 4.9 s to 4.2 s.

Counting only the new states, not the whole union again, saved 8% on five furnaces. Searches three times as long for the same cost of adding saved 7% more.

| Model, search only | Sets alone | With single states |
|---|---|---|
| Four furnaces and a crane, 8.2e5 states | 14.1 s | 5.5 s |
| Five furnaces, states in 20 s | 1.8e6 | 4.7e6 |
| Timers of 2018, 3039 and 5095, states in 20 s | 3.1e5 | 1.9e7 |
| Three furnaces with windows, 3.5e7 states | 9.0 s | 9.4 s |

I feared that the ragged frontier of single states would make a dense plant look thin for ever. It did not happen. Of nine plants of about 1e8 states, eight never
turn to single states, and `safety_8` expands 2,464 states so; their work in words is equal within 0.4%.

## Wrong guesses

- Plants with all intervals times 100 were expected to be thin. Under the earliest firing rule eight of them cost what their originals do, since idle time is skipped.
- Bounds on a set's clocks were to rule out most moves of hundreds of timers. That would still have built a timing for each state.
- The first test for clocks that share a level compared all pairs. With 1,000 clocks that was two thirds of the time. It now goes by a hash.
- Composition's search on sets was to find the path behind the threshold if its turn came sooner. It needs the same ten million units of work whenever it starts.

## What is left

- A step in a wide window that lets two clocks run on has as many successors as moments, in a diagram with an entry for each. Only zones would hold those compactly.
- Lines of furnaces take three to four times as long as at db93b1b. Stepping is a third of that time, and most of the rest is adding scattered states to
  diagrams and collecting those. A marking that held such states in a plain table to the end would save it, but batches, checkpoints and the count would have to know.
- The search for a trace is still guided by guesses, and holds a few hundred bytes a marking when they fail.
