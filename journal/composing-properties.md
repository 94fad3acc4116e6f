# Properties by composition

**Problem.** A composed task has its states as a diagram, and may be far too large to explore. Its properties and time locks must be judged on that diagram.

Times are from one shared machine, on one thread. `faults` is the FESTO plant with 7.3e8 states, which is composed in 14 to 17 s.

## Moments and states

The diagram holds the moments passed while waiting, and CTL ranges over states. The same vector can be both. A fixed point therefore runs on moments,
"waits into an action towards the goal", and is cut to states at the end. For `E[p U q]` saturation keeps off the states without p, which is safe
but can miss a wait that passes through one. Single backward moves add those, until neither finds more.

## Going back through time

| Option | `live` on `faults` |
|---|---|
| Saturate under steps, and go back one tick a round (453f438) | Not done after 85 s. An `AG EF` with a large goal took 25 s. |
| **Saturate under ticks too, wherever the upper levels are at rest** | 1.6 to 2.5 s |

I had expected the bound by the reachable set to keep the rounds' sets small. It does not: going tick by tick ties all levels together, just as it does
[forwards](composing-time.md). The same property takes 1.4 s on a safety line of 2e8 states, and 22 ms on a line of six stations with 2e10.

## What is still slow

(`leads to` has since been [turned round](composing-modes.md).) `AF` and `leads to` need *all* edges of a state, which saturation cannot give. They go back one edge a round. A longest time keeps one diagram for each unit:
30 s for a response of 45 units on `faults`, where exploration takes 20 s. Timers in the thousands without a common factor make that quadratic.
The [race](choosing-a-method.md) leaves such a task to exploration if that is faster.

## Time locks

Only steps without a wait matter, so it is one backward saturation for each configuration whose [proof](finding-time-locks.md) fails: 1.0 s on `faults`.
The sample of single states stays, for tasks whose states went to disk or that run out of memory in this pass. Without it, a time lock in those would be only a warning.

## The cause of a jam

The first state from which a station never fires is a poor one to explain: parts are still on their way, and half of the line is moving.
So the line is run on for 1,000 steps, and only the instances that stood still in the second half are asked what they wait for. The chain starts at the
instances that the property names, since in a large plant many others are idle for good reasons.
