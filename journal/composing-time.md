# Composing time

## The problem

Saturation closes a decision diagram under steps cheaply, because a step touches few levels. A tick touches all of them.
With plain ticking, lines with short timers took about 0.3 s or less, but `line3-long-timers` took 7 s and several generated
lines with long timers gave no answer in 10 s. Those lines were over 90% of the composition time of generated nights.

The final sets were tiny: in one line of four modules, the moments were nearly the whole product of the modules' states.
All the work went into the sets on the way. "Reachable within t units" ties every module to every other through t.

*Work* below counts diagram edges visited, in millions. It does not depend on load. The machine was busy throughout, so
times are rough; 100 of work took 1 to 4 s.

## Ways to iterate the tick

The first three are in `c58007c`, and all five in `09a3026`. The first three rows have the feeder on top, which is their
better way up for long timers, and the last two have it at the bottom.

| Way | `line6-timed` | `line2-long-timers` | `line3-long-timers` |
|---|---|---|---|
| Tick the set of exactly time t, never subtracting what is known | 4.0 | 64 | no answer in 20 s |
| Tick all that is known | 3.6 | 19 | 507 |
| Tick only the frontier | 5.1 | 7.2 | 166 |
| Nested saturation, ticking only what is new in each child | 0.4 | not run | 31 |
| **Nested saturation, ticking whole children** | 0.2 | not run | 20 |

Nested saturation uses the fact that a module at rest is not changed by a tick. Below it, the tick is a relation of the
lower levels alone, and they are closed under it for all time before anything above moves. They then hold every mix of
their phases, which is a small diagram that further ticks leave as it is. Only two or three neighbours are ever out of
step at once.

| Generated line with long timers | States | Frontier | Nested |
|---|---|---|---|
| Four modules, three modes | 2.6e6 | 146 | 4.2 |
| Five modules, two modes | 8.0e7 | 109 | 2.3 |
| Five modules | 1.8e8 | no answer in 10 s | 5.0 |
| Five modules, two modes | 2.6e8 | no answer in 10 s | 24 |

Whole children have since become [one of two choices](composing-the-giants.md#what-is-ticked-again).

## Jumps in time

Dividing all bounds by their common factor is exact when no window is open and no switch keeps a clock. A line of two
stations timed in thousands fell from 19 to 0.1, and one of four timed in hundreds from 4.7 to 0.2.

Jumping to the next due time was not built: in a set of many phases, some state is due at every unit. Deadlines in place
of ages were not built either, since nested saturation had removed the cost that they aim at. Two unconnected timers of
2,000 and 3,001 units (10,018 states) still give no answer in 10 s; exploration takes that case.

## Wrong guesses

- Sets of exactly one time were expected to be the most regular, being nearest to a product. They were the worst.
- Subtracting what is known won without nesting and lost with it: whole children repeat, so they hit the cache.
- Counting edges was expected to be too dear for long timers. It takes under a tenth of the time on most generated lines,
  so edges are always given. It dominates on lines with many long open windows.
- The size of the result cache hardly matters from 2^18 to 2^23 entries (8.1 to 8.6 s on the slow lines of three nights).
