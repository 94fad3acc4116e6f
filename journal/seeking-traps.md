# Judging any line by composition: traps in place of funnels

**Problem.** [Funnels](mistakes-by-composition.md) had been tuned on `modes.py` alone. On 400 machines the nights of lines ended with compositions that judged one `E[U]` or `live` for minutes.

Work is in millions (M) of the meter's units, 10 to 50M a second, and does not depend on load. *Count* includes the edges, and *judging* the properties' traces.
I tuned on each family built as a night's largest line, with my own edits, and on seeds 21 and 22 of `modes.py`.

## The survey

One thread, `--method compose`. Sizes are moments.

| Line | Size | Count | Judging, 8bf217d9 | Now |
|---|---|---|---|---|
| Safety | 8.8e9 | 150 | 961 | 50 |
| Safety, 8 modes; with edits that fail | 1.3e9; 2.1e9 | 62; 128 | 350; 1,606 | 202; 263 |
| Safety, 3 modes, two inputs rewired | 1.0e10 | 677 | Over 2,700 for the first property | 1,259 |
| Vehicles | 1.7e9 | 2,256 | 2,094 | 370 |
| Vehicles, 8 modes; with an `E[U]` that fails | 4.9e8; 5.6e8 | 272; 306 | 360; 1,253 | 63; 681 |
| Transfer, 3 modes, edited | 4.7e8 | 141 | 2,530 | 59 |
| Transfer, 8 modes, edited | 3.3e8 | 114 | 1,713 | 125 |
| Queues, 3 modes, edited | 4.0e8 | 200 | 1,532 | 135 |
| Queues, 8 modes, jammed | 1.3e8 | 162 | 1,563 | 101 |
| Rotary table with a mistake | 7.9e9 | 11 | 21 | 2 |
| `modes.py`, base | 1.2e10 | 192 | About 225 | 183 |

The last column is from each line's latest run, which for some came before the last small changes.
At the size of a night's largest line, the count alone takes over 110 s for pallet loops, controllers and supervisors, and about as long for bottling. Those are for exploration.

On these lines the funnels nearly always gave up, and often cost more than the search backwards that followed. Their phases never run together, and an open exit stopped a funnel at once.

## Revisions that I had not tuned on

Each line was cut out of its night with one tiny neighbour. 8bf217d9 and 5dec99a0 took turns three times, with 28 checks side by side on 32 cores, which about doubles each one's time.
Figures are the range of seconds on the clock for the whole command, stopped at 60. The commits also differ by other work.

| Seed, line, revision | Before | Now |
|---|---|---|
| 24, safety, r264 | Over 60 | 29 to 34 |
| 24, queues, r283; in 8 modes, r164 | Over 60; 44 to 53 | 39 to 46; 30 to 37 |
| 21, safety, r242 | Over 60 | 31 to 38 |
| 22, safety in 8 modes, r263 | 25 to 33 | 25 to 31 |
| 22, transfer, r241; in 8 modes, r221 | Over 60; 58 or more | 36 to 43; 25 to 31 |
| 23 and 26, transfer in 8 modes, r288; r271 | Over 60; 28 to 37 | 26 to 31; 18 to 19 |
| 25, rotary table, r299; in 8 modes, r228 | 9 to 13; 18 to 24 | 11 to 14; 20 to 22 |
| 21, vehicles in 8 modes, r158; r290 | Over 60 | 48 to 58; 44 to 54 |
| 23, queues in 8 modes, r275 | Over 60 | 35 to 42 |
| 23, `modes.py`: four mistakes; r173; r199; r279 | 29 to 54; the others over 60 | 28 to 47; 41 to 50; 56 or more; over 60 |

r275 was slower than before when I first ran it, and led to the change that follows a trap's future. That helped the vehicles too. Alone, r279 takes 87 processor seconds against 112.

## Traps

All moments lead to a goal unless some *end*, a bottom strongly connected part, lacks it. Whatever move is possible in an end lies on a cycle in it. So one pass notes the transitions that are possible
among the moments without the goal, the structure says which of them can repeat, and every moment with another one is dropped. So is every moment with a running clock that nothing restarts.
Each round stops about one more station. It works on the clocks themselves, so it needs no abstraction, and what is left is a real trap.

Exploration's headway is the same argument on markings. The two share no code: there the repeatable transitions are those of one configuration, and here they span switches.

| Change | Gain alone |
|---|---|
| Rounds with all switches | Vehicles in 8 modes: 285 become 65. But 150 to 300 for *each* property of `modes.py`, and no gain on lines with modes. |
| Only switches towards the goal, widened where a trap has others | Transfer in 3 modes: 445 become 53. Bottling in 8: 232 become 43. Both include the next row but one. |
| Follow a trap's other switches forwards before searching again | Jammed queues: 1,654 become 111. Vehicles: 609 become 214. |
| The count's own answer to "does it ever fire" | 36 to 600 for each `live` |
| A hub: all ends meet the smallest configuration, whose few moments walk home | `modes.py`: over 600 become 18 for all `live` and `AG EF` |
| Backward saturation under scopes, as forwards | Safety: 164 become 48, and 98 become 32 |
| Preimages only after an idle round | Rewired safety: 619 become 515. Lines of 8 rolling modes lose up to 18. |
| Refute from the starts nearest to a trap | A station that is not released: 469 become 352 |
| Shun what looks like a trap | Seed 22's r294, where only the longer repair frees a station: 1,736 become 690. Seed 21's r223: 6,029 become 2,179. |
| Stop once a step that is known to be live is impossible | A chain of 60 stations: 7 for each `live` become about 1 |
| The same search for local properties | Queues: 290 become 59. `modes.py`, where a local `live` fails in most modes: 229 become 348. |

**r223 is the one loss that I found.** Funnels with restraints took 1,840, and the whole check 113 s against 129 now. I had deleted the restraints in the belief that ends need no choices.
They do if the starts are not all states. For half an hour main took 274 s there.

Counting the pairs of each round also kept every count that fits no long, so the chain of 60 ran out of memory after 22 properties. A test now has such a line.

### What did not pay

- **Splitting into cases** on the most tested place that is frozen. With a whole search for each case, three deep: safety in 8 modes 201 to 105, but failing vehicles 659 to 1,077. With structural rounds alone: 184 and 714. Not committed.

## Far traces

A task with one configuration had no history to retrace, and each failure halved the work of all later attempts. The count can now be repeated with a milestone after each 300th of its work so far, and stopped early.
A way back is given up only when it gets no further.

With that tried first, the traces of the jammed queues fell from 2,118 to 181, and those of the rotary table from 452 to 14. But a safety line's grew from 130 moves to between 200 and 730, and the vehicles' from 95 to 290.
So the guided search and the search on sets keep their turn before each longer count, which costs up to 150M.

## Local properties

On the small line of modes exploration proved no local `leads to` on its modules. Its samples had the lowest clocks in the order of the places, not those of the worst wait, and the witnesses used up the slices' budget.
Now one sample with the wanted clocks serves all configurations. Processor seconds of the command, median and range of three runs in turn on a busy machine:

| | Top level, before | Local, before | Top level, now | Local, now |
|---|---|---|---|---|
| Explored | 16.4 (16.3 to 17.1) | 20.5 (19.5 to 21.3) | 17.1 (16.5 to 17.2) | 18.4 (17.1 to 19.5) |
| Composed | 8.8 (8.1 to 9.5) | 10.2 (9.6 to 10.7) | 9.3 (8.9 to 10.0) | 10.2 (8.9 to 10.6) |

On the 32 cores above, local ones cost 23% more before and 8% now when explored, and 11% and 8% when composed. What is left is a verdict, and mostly a witness, for each of 276 claims where the top level has 8.

## A second source

Composition and exploration give equal states, edges, verdicts and longest times for ten full lines, each cut out of its night with one tiny neighbour.

| Seed | One to three modes | Eight modes |
|---|---|---|
| 21 | Vehicles, 9.5e8 states | Vehicles after r274, 1.9e8 |
| 22 | Transfer, 1.1e9; safety, 2.3e8 | Safety, 1.1e8 |
| 23 | Queues, 9.4e8 | Transfer, 1.5e8 |
| 24 to 26 | Pallets, 3.2e8; supervisor, 2.9e8; rotary table, 3.5e9 | |

Four mistakes of 1.1e8 to 3.6e8 states agree too. In all fourteen only invariants fail, so failing properties of this size have no second source but the earlier composition.
Two of the four first ended in an internal error of exploration, whose remembered paths could go on through an exit.

## Composition's own path searches stay

The review proposed exploration's `Tracer` in their place. I ran both on one net of each of 32 contest families; twelve had a far goal. Composition's took 3 to 254 ms, with a median of 7.
The tracer took 217 to 530 ms, with its classes still to load, and was slower on eleven. Its traces were shorter on eight, by up to 15 times. It cannot seek a set of states or keep within one,
so the searches that properties need would stay anyway, and only about 90 lines could go.

## The limit

A round takes about three passes, and the set about halves in each. So the roofline of one goal is about six passes over the whole diagram. A count is 10 (vehicles) to 60 passes (safety), which makes 0.1 to 0.6 counts.
Sound transfer lines, queues and vehicles are there. What stands between the others and two counts:

1. Operators who may act or not keep all their transitions repeatable, so a safety circuit ends in a saturation backwards: 285 of 476M on the largest of seed 24. Without an exit, each cell's `live` takes about a count.
2. The far traces of a line in 8 modes take 90 to 340M, which is over a count for vehicles and safety circuits.
3. In `modes.py` the five run-out times take 0.7 counts, one diagram for each unit of time, and one that fails is followed again for its trace.
4. Counting edges takes up to three quarters of the count on transfer lines, since each delay is a pass.
