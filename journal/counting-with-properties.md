# Counting a line in milliseconds with all its properties

**Problem.** A new plant's small size took 15 times as long to count with its properties as without. The aim is 4. That plant is held back, so a model profiled three others on one thread of a busy machine.
The worst was the tyre-curing hall with one press in six modes (3e22 states in 150,000 zones), at 6.8 times.

| Samples of 10 ms | The count alone | Before | After the first change |
|---|---|---|---|
| Searching forwards | 692 | 1,212 | 1,424, on a busier machine |
| Sets for properties, but for the stays | 0 | 3,295 | 1,816 |
| Stays | 0 | 392 | 459 |
| Walks and proofs | 0 | 657 | 0: the count ended before their turn |

I expected `live` to be the cost. **That was wrong.** Half of the judging was the search for a wait's exact time. A set cannot follow a step forwards, so the time after a trigger that is a step is found by asking
"can it last t?" again and again. Each question cut the stays of all markings at t. That took 20 questions for a longest time and 40 for a shortest, the latter anew in each mode. It grows with the fineness of the unit.

1. **A question now reads only the markings that the trigger leads to.** Their longest stay is an upper bound and is tried first. The shortest times of the modes before are guesses, as the longest already were.
2. **The second search, for lost events, leaves out the events that are proved by then.** It costs as much as the count. The price is that the count no longer checks those proofs, so a check with `--method` still makes it.

| Not done | Why |
|---|---|
| Watching for lost events in the first search | The monitors have steps of their own, so the counts would differ. |
| Leaving proved properties unjudged | A running task takes verdicts only from runs of the same task, and stores them as counted. A wrong proof would outlive its generation there. |
| Guessing a shortest time from the property's own bounds | Composition makes a layer for each unit up to the time that is asked, so a high guess is dear. |

## Measured

That hall on one core of a quiet machine, old and new in turn, three times. The counts were equal. The builds also differ by other work, and the second change is not timed alone: on one core the proofs come too late for it.

| Seconds | f9bc5889 | 70f6f3e4 |
|---|---|---|
| The count alone | 14.8, 16.3, 17.5 | 14.4, 15.8, 15.9 |
| With all properties | 58.5, 60.4, 63.2 | 41.2, 44.5, 46.4 |
| Ratio | 3.7 | 2.8 |

No plant at hand showed the factor of 15, so I cannot say what that one now takes.
