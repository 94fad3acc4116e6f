# Products for an exact scan cycle

## The problem

A PLC scans every 10 ms exactly, and its strokes take seconds. A clock that began at a scan is always a whole number of periods ahead of the scan's own, and a zone can hold only one such number.
So three cylinders with strokes of 1 s had 3.2 million zones, and with strokes of 10 s neither zones nor diagrams ended. A C++ prototype, written by a model, counted that in 0.15 s with *products*: each clock is
`period * turns + rest`, and a set is a union of a zone of the turns times a zone of the rests. But it took over 25 s to judge a property, since each step back went back one scan.

Times are processor time on a machine with twice as many busy threads as cores, unless they say "quiet".

## One matrix, not a third kind of set

| Option | Cost | |
|---|---|---|
| A third `SetKind`, with a store of its own | About 900 lines that repeat the zones' | Not built |
| Two matrices side by side | 0.6 times the cells, but a second version of the tree, the hull test and the counter | Not built |
| One matrix of twice the rows, with no bound between a turn and a rest | A hull must drop such bounds, and a subtraction must not cut along them. That is all. | Chosen |

Unions, trees, counts, messages, checkpoints, the disk and kept graphs therefore did not change. `ZoneForm` has the few operations that differ.

- **One operation carries all.** A bound on `x - y` holds for all rests up to some difference of the turns, and each of the next one or two differences is a piece. Guards, deadlines and stops are that.
  The prototype instead cut the turns at every constant before a wait, and gave up where time passed without a scan. Here such a wait is some turns and a rest, so a scan may halt.
- **Any phase is right.** A set's layout knows stops and not places, so the scan's clock is taken to be the first with its stop. A wrong guess costs pieces, and never an answer.
  To test that, 900 random models were given arbitrary periods and phases, and all agreed with the interpreter.
- **Steps back need no copies of rows.** The prototype put the target's rows beside the source's. `MappedRows` cuts the moments until the move is a shift, and serves both directions, and plain zones too.
- **A time is a clock with a stop at 0.** Plain zones drop the upper bounds of a longest time. A product cannot, since its lower bounds are in several pieces.

## Idle scans

Products alone make the sets small, but still take a round for each scan.

**Forwards, guess and check.** `IdleTurn` lets the running clocks of a turn's image grow up to their next constants, and keeps the zones that lie within that image and their own.
A turn raises a clock, so that is an induction, and a bad guess costs only time. It needs no exact period, so it also serves a scan of 10 to 11 once the turns overlap. Such a scan beside strokes of 5 s took 10,583 units in a usual round, and now 789.
The guess is tried at turns 1, 2, 4 and so on after its last success. Trying at every turn made no difference on three lines.

**Backwards, by convexity.** If every point of a product can take an idle turn, and a point of it lies in the news some periods later and still in the product, then so does every point between.
`IdleScans` finds those products with the usual steps back, for some path and for every path. It sees only one owner's markings, so the hash that groups markings now leaves out the scan's places.

**Differences had to overlap.** I had expected that to be enough. But the pass for every path subtracts from what is left again and again, and disjoint pieces keep cuts that neither operand has.
A marking with 3 products had 17, 175, 623 and 1,983 left in turn. `ZoneRemainder` gives the whole part beyond each side instead, and drops those that lie in one other.

| Seconds in that pass | Strokes of 1 s | Of 10 s |
|---|---|---|
| Disjoint pieces | 4.6 | Over 12 |
| Overlapping, with full merging | 1.6 | 5.6 |
| Overlapping, with inclusion only (chosen) | 0.6 | 2.0 |

On four lines of plain zones the overlapping pieces were 6 to 34% slower, so those keep the disjoint ones.

## Figures

| Search and count alone | Zones before | Products | Seconds |
|---|---|---|---|
| Three cylinders, strokes of 1 s | 3.2 million | 2,576 | 0.5 |
| The same, 10 s | No end | 2,406 | 0.4 |
| Four cylinders, 1 s | | 5,216 | 0.7 |
| Two cylinders and a lamp of exactly 500 | 1.8 million | 803 | 0.4 |
| Two cylinders and a lamp of exactly 7 | | 4,902 | 0.8 |
| A transfer line of two stations that load at a scan | | 5,822 | 1.2 |
| Three cylinders, strokes of 0.2 s | 251,000, in 3.9 s | 9,923 | 4.7 |

The last line is the one loss. A transfer line of three stations, with seven timers that do not wait for the scan, had 59,000 products after 8 s, and the prototype passes 100 s on it.
Each clock that begins between two scans has a rest of its own, and the carries between those multiply.

| A whole check with its traces, quiet, wall seconds | Target, without traces | Measured |
|---|---|---|
| Three cylinders, 10 s, no properties | 3.5 | 12.9, of which search and count take 0.4. Most of the rest is probably a trace of thousands of scans. |
| The same with properties | | 15.4 |
| Three cylinders, 1 s, with properties | 11 | 8.5 |
| The transfer line of two stations | 5 | 3.5 |

A trace has an edge for every scan, but its search need not. With strokes of 10 s, the verdicts came in seconds and the traces not in 60 s. The backward search now logs a skip as one entry, and the walk repeats its turn.
That check then took 18 s, and both traces replay. The forward search for paths still skips nothing, and runs beside it.

## The choice

A task gets products if its shortest exact loop with a token is shorter than 25, or turns 50 times during the longest timer, and runs in every configuration that has such a timer.
The first bound is where plain zones had lost to diagrams. The second was a guess, and proved near the crossing: on the transfer line products took 18 million units of work against 39 at 59 turns, and 8 against 2 at 18 turns.
A loop without a token stays on diagrams, with their trial of zones, since every long wait would be cut by a period that means nothing.

## How it was checked

- The oracle agreed on 900 random scanned presses, with 8,508 longest and shortest times. They have `fair`, `rare`, `after`, local properties, switches in the middle of a scan, and scans that halt. 400 of them ran with the steps back over idle scans.
- The seeded tests hold counts to the interpreter, verdicts to the definitions on owners, threads and disk, and 240 simulated searches to both under faults.
- That simulation first asked for 3.5 times a node's memory, as for other lines, and one seed ran out. Its largest marking has 18 of 45 states, and so could not fit. The new test asks for 1.5 times.
- One mistake was found, by the first count: a helper read the period before the constructor had set it.

## A second reader

Another model read the arguments against the code, and found no wrong answer. Its random presses had scans of 1 to 5 units in up to three phases, with two tokens, with rival and forced steps on the scan's places,
other periods after a switch, second exact loops, timers at or next to a multiple of the period, `anytime`, `fair`, `rare`, `after` and concurrent firing.

| Held to | Models | Differences |
|---|---|---|
| The oracle | 827, with 5,534 longest and shortest times | None |
| The diagrams, with timers 3 and 12 times as long, the latter on three threads | 450, whose 3,522 traces replay | None |
| The definitions, on up to three owners, on threads and on disk | 260 | None |
| The diagrams, spread over three nodes | 32 | None |
| The diagrams, for three cylinders with 9.9 million states: with 24 MiB, and on nodes of which one was killed while judging | 1 | None |
| The oracle and the diagrams, with guards on the scan | 325 and 150 | None |

**A guard made a scan invisible.** With `when not halted` on its step, a scan of 10 beside a timer of an hour was no loop at all. So it got plain zones, one for each scan, and was not counted in 25 s. Release 0.6.0 took 7.4 s.
Nothing in the argument needs a loop without guards, since a turn is found among real moves, and a marking does not change during a wait. An exact loop may now have guards that hold in the declared marking, and that model takes 2.4 s.
Allowing the same for loops with a tolerance changed the loops of 60 of 433 plants, whose machines' cycles have such guards, so that was left out. As it is, 11 have another loop, and none gets another kind of set.

**The tests missed most likely mistakes.** Of 24 that were built in, 22 were tried on the nearest quick tests. Those caught 7, and one more did not end. A verdict shows few of the states that a pass finds, and the random presses had no scan that differs from its neighbours.
`InterruptedScans` has such scans, and counts its formulas. It catches seven others: a skip through states that the path may not pass, in either phase and for some or every path, over steps that the filter bars, past a branch in the middle of a turn, to another marking, or over an `anytime` loop.
Of the other nine, five seem harmless, such as guards on the loop. No test catches these: a turn that is not the cycle's own, one that begins in the middle of a wait, a forward guess over a turn that resets another clock, and a gap among the shorter times.
`StayingPass` skipped scans although it follows only switches, and no longer does.

**Checkpoints.** The hash and the products changed what a checkpoint holds, yet its version stayed, and no stored sample noticed, since none had a scan. One has now, and with the earlier hash it resumes to a wrong outcome.
So the version was raised. No release was exposed: the checkpoints of 0.6.0 name their build, and are never resumed.

## A third reader, and timers that a scan polls

After [a wrong count](zones.md#a-wrong-count-beside-a-scan-that-polls-five-timers) showed only on the 3,715th dense model, a third model read the mend and wrote `PolledTimers`.
The earlier presses had two or three timers, too few to divide a guard into more than 16 cases. These have up to seven, with deadlines, weights, two tokens, `anytime`, a second scan, halts, and switches that keep some clocks. Each has four random properties.
With the mend switched off, 23 of its first 81 models fail, some with an internal error. With the mend, no count, edge count, verdict or trace differed from the interpreter and the definitions.

| Models | Number | Held as products | Skips forwards | Skips backwards |
|---|---|---|---|---|
| `PolledTimers`, seeds from 1,000 | 18,956 | 14,846 | 96,262 | 302,781 |
| With more oddities, and up to five timers of about 25 scans at most | 11,950 | 7,704 | 83,613 | 212,759 |
| With up to nine timers, scans of 2 to 12 of which half have a tolerance, and more switches and second scans | 15,207 | 10,589 | 103,888 | 301,952 |

The skips are calls that returned states, by counters in a scratch build. The last two rows changed the generator's constants there. Every eighth model ran on three threads. None had over 3,000 states, so skips over thousands of scans were not compared.
These agreed too: 2,000 `PolledTimers` on one or two owners, on threads and on disk; 8,000 new seeds of each language of `MethodAgreementTest`; 1,000 `ExactScans`; and 300 new seeds of `TurnToZonesTest`.

**The wrong count came back from the store.** A build with the mend reused 36 states, where there are 24. A raise of `JudgingRules` would not have helped, since it ended only checkpoints and the catalog's passes.
Its number for the engines is now raised, and is part of the keys of outcomes, verdicts, kept markings and graphs of zones. So one raise ends them all. That also discards what 0.6.0 stored under those keys, though it had no zones.
