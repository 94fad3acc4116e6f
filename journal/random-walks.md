# Finding failures by guided random walks

## The problem

A line of 40 modes in milliseconds has too many states to count, so a revision with a plain bug got no verdict either. Proofs on
abstractions can pass a requirement, but only a real run may fail one. We needed real runs that find races of 1 ms within seconds, that
say which modes are entered and which triggers come, and that meet the proofs' bounds, so that a bound can be shown as a value.

`semantics.step.RandomWalk` samples states for the engines. It lists the steps of every moment of a wait and copies the state, so its cost
grows with the unit, and it draws each choice anew. It stays for that job.

## What was built

- **Time is absolute.** A clock is the time of its place's last reset, and each enabled transition has a window and a planned moment. A step
  updates only the transitions that read its places. `StepBuilder` completes a step, so its meaning is written once.
- **Each walk has habits:** for each transition, the end of its window that it likes and a weight in ties; and rates of faults, switches and races.
- **A tour** keeps the shortest path into each mode, also by switches that it only saw open, and starts the next walk in the mode that has had least.
- **Watches** report what a state, a step or a wait shows. Loops and formulas such as `AF` go to `TraceCheck`, and count only if it confirms them
  without leniency. `live`, standstills and time locks go to the interpreter's searches, where a walk ends. The board replays every failure.
- **Guidance** spends 40% of the work on variations of the longest and shortest waits, and, once something has failed, 20% on shorter traces.
- **Work is counted, not timed,** and the series of a slice post in a fixed order between rounds. So a seed gives the same answer on any number of cores.

## Figures

The plant is the generated factory: 3 ovens, 2 saws, 40 modes, in milliseconds. All runs are single, on a machine that others kept busy
(load 14 to 31 on 32 cores), so times are rough.

| What | Result |
|---|---|
| Moves a second, one thread, no watches | 1.5e6 while compiling, 2.6e6 after |
| A first slice (1e6 moves' work) with all watches | 0.9 to 1.4 s in a warm JVM, 2.2 to 3.2 s in a cold one |
| Six planted bugs, 5 plants, 4 seeds each | 120 of 120 within 60,000 moves; at most 0.10 s, warm |
| Three bugs of 1 ms, 20 seeds each | 60 of 60 within 60,000 moves; at most 0.56 s |
| The same nine in a cold JVM, from the parsed model to the replayed trace | 0.5 to 1.2 s. Parsing took 1.1 to 2.3 s before that. |
| Six clean plants, and the three bugs with 1 ms more | No alarm. All 40 modes entered in each first slice. |
| The five longest takts (31,620 to 205,941 ms) | All met to the millisecond in 5 of 6 first slices; the sixth missed one by 1 ms |
| 94 blind mutants of a small line in tenths, against 0.6.0 | No false failure, and no time above a `value`. All 54 faulty ones are refuted by the first slice. It finds 650 of their 763 failures, and ten times the work finds 710, and 1,020 of 1,026 values. |
| 1,800 random models with random claims, against the plain definitions | No false report. On 1,000 of them, 10,000 moves found 739 of 740 broken invariants, 113 of 114 deadlocks, 138 of 159 standstills, 62% of the failing `leads to`, and 59% of the failing formulas. |
| A bottling line and a plating shop, each with six planted bugs, at full size in ms | 11 of 12 are found by the first slice. See the limits for the other. |

The rows on the factory were taken before the change to races below. After it, again all 180 runs found their bug, 18 on clean plants gave no alarm,
and six of six first slices met all five takts. The slowest two, each the first in a cold JVM beside two others, took 1.9 and 1.7 s.

## Each change alone

| Change | Before | After |
|---|---|---|
| Lengths of walks. At first all were 2,048 to 8,192 moves, so a small model got a few dozen sets of habits. Now each doubling is half as likely. With it, a walk ends after 32 switches in a row, and half of the faults fall evenly within their timer; these three were not measured apart. | 606 and 688 of the mutants' 763 failures, at two budgets | 666 and 712 |
| Races. At first a transition could fire next to the last or the next move. Now it is planned so that a chain of timers behind it ends with another's. | Could not aim at one millisecond of 1e6 behind two filters (reasoned) | Finds it. The mutants: 650 and 710, no gain, but one more race behind a sensor's filter. |
| Climbing with *settled* habits, which repeat the record's choices. The test is a chain of 24 choices whose longest time is 24,000, at 300,000 moves. | 18,601 | 19,280 |
| Trying those habits from an early state too | 19,280 | 23,600, and 24,000 at 1e6 moves |

## Loops in milliseconds

A `leads to` without `within` fails only on a path that rests or repeats a state exactly. Walks that draw their delays never repeat one, so a plating shop without its `rare` line got no trace at any size.
A packaging line that was meant to be clean had 30 verdicts that nothing decided. They are really false: one switch takes a wrapper out, another puts it back, the restarted wrapper makes its first step,
and that repeats for ever while no time passes. The exact engine confirmed it on a coarse copy of 4.5e7 states.

- **Steady walks** get half as much work as new ones. Each kind of transition keeps to one end of its window and to one rank in ties, `fair` ones fire at once, and `rare` ones never. Such a walk is a function of its state, so it repeats, and then ends.
  Equal stations share their habits, or one of five would nearly always work on with a period of its own.
- **A shuttle** ends a walk that has a wait open: it takes a switch and one back, three times, with the steps of that moment between them. One walk in four stops for that as soon as a chosen wait opens.

Four plants have six planted bugs each, at four sizes. Each was given both slices with three seeds, 288 runs in all. The packaging line's switches were mended for this.

| | First slice | Longer slice | Missed |
|---|---|---|---|
| Before | 222 | 43 | 23 |
| Steady walks and shuttles | 252 | 32 | 4 |
| And whole stations early or late alike | 253 | 33 | 2 |
| And the stop at a chosen wait, and a fixed order among ties of one kind (other seeds) | 250 | 37 | 1 |

The last three rows differ by no more than seeds do. What is still missed now and then is a race of 1 ms that needs a full buffer first. All 30 planted bugs of two factory nights are still found by the first slice.

| Failures found in the full packaging line, both slices | `takt` | `mended` | `packer.cycle` |
|---|---|---|---|
| Before | 0 | 0 | 0 |
| Shuttles | 29 | 69 | 1 |
| Fairness is tested on the loop alone, before the whole trace is replayed, and loops get four times the credit | 40 | 130 | 27 |
| The stop at a chosen wait | 40 | 130 | 35 |

I first blamed the rarity of the states for the missing `packer.cycle`. Most of it was credit: loops that a `fair` line rules out had used it up.
A steady walk also seldom matched its landmark while six equal baths fired in a random order at one moment.

## One failure in forty modes

A bug mostly fails its requirement in every mode, and no proof can close such a verdict. The walks found it in a few modes, by luck, and the check then spent its 60 s on the others.

`FailureSpread` now aims walks at each open question whose name has failed elsewhere. It either follows the failure in a neighbouring mode and switches as soon as it can, or starts in the question's own mode with
the failure's habits. Half of the time those are read off the failure's path (`PathHabits`): each transition repeats the last choice that the path made for it. That also serves failures that a proof or another node has found.
For an equal station, the indexes in the names are exchanged. An aimed walk pays for its own searches, a success costs no share of the work, and a round that finds a new failure is not counted.
These parts were measured only together.

| Full plant, bug | Failures after the first slice, two seeds | With aimed walks | The most that any run found |
|---|---|---|---|
| Resin plant, a pump against a closed valve (1 ms) | 2, 12 | 12, 12 | 12 |
| Resin plant, a missing `rare` | 34, 80 | 127, 110 | 127 |
| Bottling, a short refill | 49, 74 | 180, 178 | 180 |
| Cluster tool, a pod's door after the 25th wafer (1 ms) | 14, 11 | 40, 40 | 40 |
| Cluster tool, a missing `rare` | 73, 14 | 170, 170 | 170 |
| Packaging, a threshold too high | 130, 151 | 291, 291 | 291 |
| Factory, a short watchdog | 256, 254 | 343, 369 | 429 |

I considered replaying the failure as a script, firing by firing. Other timers reorder the steps, and one cycle more or less puts the race at the wrong occasion. Habits have neither problem.

It does not end the 60 s for every bug. The factory with the short watchdog still has 261 `live` and home-state verdicts that neither a walk nor a proof decides,
and within that time on three busy cores only 9 failures of its rarest `leads to` were found, against 36 before. The longer walks [had not come in time](reading-the-narrow-interfaces.md#the-short-watchdog).

**Replay.** A `leads to` was checked by following its trace five or six times, each time testing every move against all transitions, and fairness listed the steps of every state, also before the loop.
Now each move is tested once, a move without a wait skips the search for the last moment, and a board has one interpreter. The failures of a round are replayed side by side.

## Near misses

Of 102 faulty models, from six plants at up to three sizes, 25 were missed by some first slices. Eighteen of those, with 20 seeds each, were the test below. Two runs of one setting differ by about 15, so only the last rows are sure gains.

| Setting | Found, of 360 |
|---|---|
| Before, with 100 moves for each transition | 216 |
| *Leads:* go on from the fullest place, the nearest lost event or timeout, and each new pair of a firing and a marked place | 203 |
| The same without the pairs | 211 |
| And walks in which most operators act only at rest | 221 |
| Those walks without leads | 214 |
| 400 moves for each transition, nothing else | 304 |
| That with leads and lazy operators | 328 |

- The pairs are the novelty search of planning. They gained nothing here, and are gone.
- An operator's `stop` button was pressed within two minutes in seven walks of eight (reasoned), so buffers stayed empty.
- Leads reach their extremes quickly: 48 cases on a pallet, 25,000 moves deep. What failed at first was the last step. A switch resets stopped clocks, which looked like an event that came just in time.
  And habits that toss a coin do not keep what the near miss had right. With habits read off the path and a few of them flipped, the full line's race at the scale was found in 37 of 40 slices, against 20 without leads.
- The plain gain was more work for plants with few modes. Their bugs lie as deep as a large plant's, and the limit of 1e6 moves stays.

On twelve seeds that were not used above, the first slice missed its bug in 113 of 1,224 runs before, and in 29 after. Of the full-size plants only one bug is still missed, in 4 runs of 12:
a missing `fair` behind a pallet that takes 25,000 moves to fill. A baggage hall was written beforehand and kept out of all tuning. Its seven bugs were found in all 210 first slices, before and after.

## Speed

A first slice on the factory makes 690,000 steps and 11,000 switches in 4,800 walks, and skips through 250,000 more moves unwatched. These times are from a quiet machine, three runs of five slices each.

| First slice | Before | After |
|---|---|---|
| Clean, one core, cold and warm | 1.6-1.9 s, 0.64-1.03 s | 1.7-2.0 s, 0.67-0.78 s |
| Clean, eight cores, cold and warm | 1.6-1.9 s, 0.73-0.90 s | 0.9-1.05 s, 0.28-0.38 s |
| A short watchdog, eight cores, cold | 2.5-3.1 s for 258 failures | 1.5-1.9 s for 328 |

The gain is from dealing the modes out among four series, which share their findings between rounds. **On one core there is none.** Flat arrays and unwatched beginnings were timed only together with the leads, which add work.
Sharing the tables among modes changed the warm time by less than the noise.

The limit: a step takes about 1 microsecond. Updating the agenda is 14% of it, drawing and firing the step 12%, the watches 25%, switches 18% and the searches for `live` 14%. No method has over 10%.
Walks without any watch made 2.6e6 moves a second, so free watches would gain 2.6 times at most. In a new process, compiling costs as much as the slice. Only fewer walks would make a check much cheaper.

More failures in the first round made `--fail-fast` slower, 1.9 s against 1.4, since the job replayed them all before it stopped. A series now ends its round at its first failure, and the job posts the shortest finding first.
On three busy cores without the start cache, five runs each took 2.7-3.3 s at first, 3.0-3.9 s with the further failures, and 2.6-3.1 s with this. The quiet machine was not free to repeat its figure.

## Idle machines

Once a job that needs its deciders has had no verdict for 3 s, it asks for one slice with another seed, as a task that gets only idle cores. The task carries all that is known, so it walks only for what is open.
Each answer asks for two more, up to 16 at once, and 24 without a verdict end it. So a busy cluster holds one waiting task for such a job, and never runs it. On three nodes of one core, the two idle ones walked beside the proofs of the full cluster tool.
No planted bug needed them, so their gain is not measured. On one machine the proofs hold all threads while they run, even those that they do not use.

A tester, a model, ran 14 revisions of the full factory, two of them faulty, on four nodes of one thread that shared four cores of an overloaded machine. The builds alternated:

| | The night, in seconds | Processor time, in seconds | Runs that left one faulty revision 440 verdicts short |
|---|---|---|---|
| With further walks | 100, 95, 102, 81 | 317, 304, 377, 304 | 1 of 4 |
| Without | 91, 139, 92, 94 | 284, 354, 333, 321 | 2 of 4 |

The run of 139 s had tests beside it. Without it the means are 95 s and 92 s, which the noise exceeds. So no slowdown shows, but one of a tenth could hide, and few nodes were ever idle.
`DecidingDriverTest` now has idle cores find a bug beside deciders that are stuck. They need more than the eighth of all cores that stays free for new tasks, so two idle cores of 34 do not walk.

## Wrong guesses

- I took the climb's stall for a lack of memory in the habits. Most of it was cost: the record lay thousands of moves deep, and each try followed that
  path again. On the factory neither change matters, since plain variation already met every takt.
- I expected the walks to be the cost of a faulty revision. It was the board's replay, 70% of the samples for one with 400 failures, since each shorter
  trace was replayed. A trace now replaces another only if it is 4 times shorter, or 1.25 times at the end of a slice (7.4 s to 3.9 s, with
  the searches' share halved at the same time).
- Loops are not cut out of traces. In milliseconds a state hardly ever repeats, so short walks from a trace's early states do the shortening.
  Typical traces have 15 to 200 moves, and are not the shortest.
- A switch that leads outside must keep nothing. The model for listing a mode's steps first broke that rule, which the random models showed.

## Limits

None of these gives a wrong answer: the question stays open.

- A `live` is refuted only if `FutureBound` or a listing of a few hundred edges shows it. A line that keeps cycling, and misses the goal only for
  reasons of timing, needs a proof. These are nearly all of the mutants' missed failures.
- A loop must close within about 20,000 moves. Stations that keep working with unrelated periods, and that no habit stops, prevent that. A shuttle finds only loops of one or two switches.
- A `leads to` whose side has a temporal operator is not watched. Nor are the warnings `switch_only` and `zero_time_cycle`.
- A walk takes a switch only at the moments of its edges. A wait that is long only because a switch that keeps no running clock comes late is not met.
- Of a step with very many completions, only the first 1,024 can be drawn.
- One bug can fail over 400 verdicts, or have traces of 30,000 moves. Together they then pass a result's limit of 250,000 moves, and the longest are left out.

## An independent test

A model that had not written the walks tried to make them report something false, and could not. It wrote a generator of model texts of its own, with local properties
that are carried over switches or cut by them, `t leads to t`, `after`, `fair` and `rare`, urgent switches, switches that change intervals, planned ends, required events,
`firing concurrent` and `timing earliest`. Each model got 8,000 moves. What the walks posted was worded as a `decided` result, and held against the same build's count without any decider.

| Input | Failures reported | Compared |
|---|---|---|
| 428 generated models | 2,226 | All are the count's too, and all traces replay and are confirmed. None of 1,096 longest times was above its `value`, and none was below a `least`. |
| 60 of them with all times multiplied by 9e7 | 285 | No count ends there. The board accepted each trace, and each plays by name. |
| 96 PNML nets and formula files | 129 | The same as the first row, but for five inputs whose count did not end |

It ran in one process, and not through the command line or a cluster. With the long times, confirming the traces of a single model took over 30 s, since `replay` lists states for some seconds for each.
