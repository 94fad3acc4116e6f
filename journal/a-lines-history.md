# Finding a line's history

## The problem

The scheduler and the planner want yesterday's method and cost from the first second. A canonical task has no names. The former key
hashed each instance's number of places and the timers' magnitude, so a new transition, or a timer near a power of four, lost
it. It held one value, so one unusual revision misled all that followed.

## The design

The key is only what edits leave alone: the tree of instances and their initial tokens. Lines of one family and length share it. The
value lists up to 48 tasks, about 10 kB, and the nearest gives the forecast. Distance is half the share of instances whose net or
wiring differs, plus the logarithm of the ratio of the timers' sums.

- Passing the configuration's name along would be exact, but needs a field in every message, and fails for a renamed or copied line.
- The share first counted in full. An edit to a module that all instances use then looked like another line.
- A node's cache of the store would keep an old list for ever, and write it back. History is read past that cache.

## Measurements

Three full nights of `night.py`, seeds 1 to 3, with 245, 230 and 221 new tasks after the base. Every one found a forecast. Costs were measured
for 620 of them, without the two largest lines, one after another on one core of a busy machine. For tasks that had no
forecast of a search, the lost composition's time was subtracted by the policy's formula.

| History holds | Forecast from the task's own line | Same method | Error, median | Error, 90th percentile |
|---|---|---|---|---|
| The base alone | 97%, 94%, 94% | 99% | 2.0x, 1.5x, 1.8x | 7.9x, 4.8x, 3.8x |
| The night so far too | 100%, 97%, 100% | 99% | 1.3x, 1.3x, 1.3x | 10x, 4.4x, 2.2x |

The errors are of tasks where forecast or cost exceeds half a second. The worst are edits that multiply a line's states by 200 or more. Lines
that are confused are small ones of one family, with nearly the same timers. "Same method" flatters, since a forecast favours its method.

Tasks up to 1.2 times as far as the nearest vote, and the median wins. With 1.5, and the base alone, 635 of the 696 forecasts came from the
task's own line, against 660. Halving the weight of the timers changed nothing. These three nights chose the factor, so they are no independent test of it.
