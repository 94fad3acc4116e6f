# Bottom components: `live` without a search

A model wrote this and the code, and other models wrote the plants. Times are processor seconds of single runs in a new JVM, with its compiler, on a machine with a load of 20 to 70.

## The problem

On three plants that nobody had tuned on, every `live` stayed open, and one open verdict keeps a check from ending.
The proofs played games on slices, with [lemmas](symmetry-and-progress.md) for the rest of the line. Each new shape had needed a new kind of lemma: shared resources, turns that are skipped, loops of pallets.

| Option | Judgement |
|---|---|
| A lemma that a condition comes to stay, and one for shared resources | Two more rules on fair paths, each for one shape, and still bound to the stations. Reasoned. |
| Slices that grow towards what a game lacked | A run-out needs every station behind the feeder. Reasoned, and not built for paths. |
| Bottom components of the flat net, by SAT (chosen) | Below |

## The argument

`live t` holds just if `t` fires in each bottom component of the graph. Such a component needs no fairness and no opponent: **whatever can fire in it does fire**, and each step is on a loop.
So suppose one without `t`, and give each transition a variable "fires in it". What fills a place needs something that drains it. A place that nothing changes keeps its tokens. A transition that is enabled in some state fires.
The feeder stops, so all behind it stops, so its condition stays true, so it fires. The gantry serves press 2, so in that state it could serve press 1. No length and no grouping comes into this.

What stands still must be a reachable state, so the solver gets two kinds of invariants, for all modes at once: pairs of literals that never meet, and linear equations over whole steps.
A timed transition fires unless a step disturbs its wait. Times count only by their order on one place, so 41 modes become 7, and an edit to a time leaves the key in the store as it is.

One solver guesses the component. A second seeks a witness step for each claim of the guess, and a missing witness becomes a clause. `package-info.java` leads to each rule and its argument.

## What each change gained

Each row has those above it. The three plants are a tyre-curing hall, a dairy and an SMT line, with 121, 415 and 430 thresholds of places. These runs had the plants' invariants as lemmas, but for the row on events.

| Change | Hall | Dairy | SMT line |
|---|---|---|---|
| Witnesses alone | 5 of 11 goals, then over 7,000 clauses without an end | 2 of 21 in 25 s | None |
| Rules from the pairs given at once, and minimal cores | All, with no learnt clause, in 1.4 s | All, in 21 s | None: limits were lacking |
| Required events assumed and then checked by induction | All its events | All its events | All its events, and the oven's bounds, which no slice had proved |
| Limits from equations of mixed signs, and a threshold at the declared tokens | | | The home state and most `live`, then over 20 s for one fixture |
| Witnesses in the order of their distance from the goal | 1.9 s | 8 s | All, in 8 s |
| Those rules found from an index of literals | | 3.2 s for 6.2, after the invariants | 3.8 s for 6.6 |
| Answers in the store, after an edit to a time | 0.1 s | 0.5 s | 0.4 s |

The factory pushes by timer, without a sensor, so untimed rules see pushes that are cut short. With the transitions that never fire on a station alone, and a better guess of which `anytime` steps are repairs, all its `live` are proved too.
Its home state is not, in 25 of 40 modes. A first try cost it a quarter more for each revision, so short lines have their search of the whole line first.

A chain of 20 stations, 14 users of one arbiter of either kind, and a loop of 12 pallets are proved in any order of their lines.

## What went wrong

- I expected the witnesses to do the work. Their cores were full of chance, so the guesses never ended. Nearly all that they taught follows from the pairs, and the three plants now need 0, 1 and 13 learnt clauses.
- Checking the witnesses in a fixed order, with the last failure first, went through every watchdog of the line before the robot that mattered.
- Any `anytime` step out of a place that begins empty counted as a repair. A jam in mid stroke is such a step.
- My first chain for the tests stayed open, and I looked for the missing rule. Its feeder had a window with a guard, and really did miss it.
- One supervisor of 2,000 transitions ran for minutes in a loop that counted its work twenty times too low.
- The comparison of verdicts let seven built-in mistakes in the invariants and steps pass, since a slightly wrong invariant seldom changes a verdict. The test of each invariant and step against the listed graph catches them.

## The tests

About 3,500 random models and mutants were compared with the plain definitions while only these rules ran: over 40,000 passes, beside over 110,000 false claims, of which none passed.
Of 71 mistakes that I built in, one for each side condition, the tests catch 69. The other two may change no verdict, and their conditions stay since the argument needs them:
that no `anytime` window can close where a clock is taken to have stopped, and that a token's arrival restarts a clock.

## The second reading

A tester that is a model read the 15 rules, and compared the prover with the plain definitions on models from generators of its own.

| Models | Count | Passes | False claims | False passes |
|---|---|---|---|---|
| Weights, inhibitors, cascades, urgent switches, both firings and timings | 31,927 | 541,889 | 1,279,188 | 0 |
| Dense windows and kept clocks, before the fix | About 2,500 | Not counted | Not counted | 2 |
| The same, after the fix | 13,270 | 291,929 | 467,052 | 0 |

**It found one false pass,** which also showed on the command: a switch kept a clock that was already past the moment at which the target mode meets its deadline. That is mended in a85801f6.
Neither my generators nor its first had hit that shape. It found none in 5,615 larger models against walks, nor in 66 small plants and their mutants.
It did not count by rule, and did not try IEC controllers, PNML, weights near 2^31 or a cluster.

It also built in twelve mistakes, and the tests missed six. Five let a fact that rests on times serve a mode or a stored revision that only looks alike, or took a lost event as kept. One mixed up a mode's places with the line's.
`BottomPremisesTest` now has a test for each, which fails with that mistake.

A further model checked two tests that I had changed to run without this proof, `LadderRuns` and `aRowWithOneBasicStationIsLive`. They ask as much of the covers as before.
But no test was left that ran the whole ladder, with this proof in it, on random lines. `RandomProofsTest.withTheBottomComponentsAllThatIsProvedHolds` does that now.

## What still stands in the way

- **Timing between stations.** The last user of an arbiter with fixed priorities, or the third machine behind a dispatcher that takes the first free one, is served only because the others are slow. At the top level a restart of the line proves it, with a run that a walk has seen. A local `live` goes to the games.
- **A lucky race.** With a watchdog that is shorter than the slowest stroke, an oven seems to work only if the path picks a quick stroke. No rule lets it pick times across two clocks.
- **Counting up.** "The third retry comes" needs an induction over a counter.
- **Two things that change for ever, and must meet,** unless some other step shows that they do.
- **A fault that leads to an urgent switch** only after further steps, in a cycle of modes that keep the station.
- `E[a U b]`, `AF` and `fair_path_exists` are left to the covers, as are one machine with thousands of forced transitions, and nets of several thousand places.
- Cold, the solver takes 5 to 9 s on the two larger plants. The library pays for all variables in each call. One that kept its assumptions between calls would be several times as fast.
