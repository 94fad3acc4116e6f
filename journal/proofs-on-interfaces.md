# Proofs on interfaces

## The problem

The full factory line (40 modes, three ovens that can jam, two saws, milliseconds) had no verdict after 600 s, even in tenths. Three ovens out of
step make over 1e9 zones, so no exact search will do. A prototype for that one family of plants had shown that a line can be decided from its
stations' interfaces, but it needed one token in each machine, no chains of events and no fairness, and it had two false passes.

This entry has the design that replaced it, and the argument for each rule. A model wrote both; [the second reading](second-reading-of-the-proofs.md)
is another model's. [The cost of the proofs](the-cost-of-the-proofs.md) has the measurements.

## Choices

| Question | Tried or weighed | Chosen |
|---|---|---|
| What is an abstraction? | State machines with one clock each, as in the prototype. They cannot hold counters, weights or chains of events. | An ordinary net (`CoverNet`), whose steps come from the same `StepRelation` as the exact search's. |
| Which engine searches it? | The hash-partitioned search and the CTL judge. The judge's `EF` means nothing on a graph with too many paths, the search keeps no edges for a game, and its sets must be exact, so it pins and splits zones where a proof may just enlarge them. Nothing was timed: a game needs a second solver in any case. | A search of its own (`CoverSearch`), on one thread, that keeps edges. It defines no step and no guard anew. |
| How do events cross an interface? | One edge for each input event. That is wrong if two come in one step, or one comes back. | An edge is labelled with the whole set of inputs, sends all its outputs at once, and a step counts only if the sets match. |
| Who is obliged to move in a game? | Machines with a structural cap, as in the prototype. | Any clock that the zones show to be bounded. That needs no machines, and covers watchdogs and hidden steps alike. |
| When are guesses trusted? | All or none for a whole cluster. One rare arrival that the walks had missed then cost every verdict. | A guess that fails is widened by the arrivals that broke it, and all are proved again. |

Wrong guesses on the way:

- I expected the games to work on the same interfaces as the invariants. They were lost: a hidden jam shows only as an edge to the alarm, which the
  opponent then takes for ever. The prototype had won by luck, since its takt property happened to read the jam. Games now show every `anytime` step.
- One search for each text of the takt (three, for the ovens in service) took 2.5 times the work of one search for all three.
- Interfaces whose phases name the last label have twins, such as "idle at first" and "idle again". Merging equal phases took the line from 170,560 markings to 49,882.
- A slice with a counter and free inputs never ends, and used its whole budget each time. It now gives up at four times the largest number that the nets name.

## What a cover is

Real time passes without end at rest, for the sake of the argument: the moments after all clocks have stopped are like the last one.
A cover maps each reachable real state to a marking and a point of one of its zones, and each real move to an edge or to nothing.

1. **Exact stations.** Arcs never cross instances, and guards read the marking before the step. So a station's part of a real step is a step of that
   station, given the outer drivers in the step. A guard has a *must* and a *may* form. Where only *may* holds, a copy of the transition is never due, and if it is
   forced it may stay out of the step.
2. **Missing stations.** Each transition that can force one in the cover is there without places. It is never due, and may stay out if it is forced.
3. **Time.** Only a transition that surely is enabled stops time, as does an urgent switch that surely is open. Leaving a deadline out only adds runs.
4. **Zones** may be enlarged at will: hulls, extrapolation, widening and dropped bounds all only add points. So none of them needs a proof of exactness.
5. **Modes** that look alike become one, with the switches of all. Such a switch is *sure* only if each of those modes has it.
6. **Entries.** A cover of a cluster starts at each target of a switch that keeps nothing, whether or not that is ever taken.
7. **Lemmas** remove only markings or steps that no real run has.

## Interfaces

A station is searched alone with one more clock, which restarts at each *visible* step: one that changes an observable or has a signal. A phase is the observables and the
last label. Each phase gets the clock's greatest value as its *cap*, and each edge the clock's range. By induction, each real run of the station is a run of that automaton.

- Edges are never due. A cap is a bound on the clock, and holds in every real state, so cutting a zone by it loses none.
- A transition that reads other stations, or is an operator's, is *tracked*: it is a signal, and its tokens and its own part of the guard are observables. So an edge can carry its guard.
  If it has no window, it can be taken at once in every state of a phase that enables it. That makes it a *sure option*, and stops time if it falls due.
- A forced edge is triggered by any of its inputs, and sends its outputs at once. Triggers are monotone, so the rest of the real step can still be built. Steps whose inputs differ from the label are dropped.
- A switch that keeps all the station's clocks is invisible. One that restarts any of them restarts the interface's clock, and keeps the phase. One that does not keep the station leads to the declared phase.
- Phases with equal observables, caps and futures in every mode are merged.

## Assumptions

Walks guess under which observables each input comes. Each station's guess is checked on a cover in which all guesses are granted. Take the first real step that breaks any guess,
and in it the first event that does, in causal order. Up to there every interface follows the run. Each station's part of that prefix extends to one of its edges, since outer forced transitions may stay out.
So the cover has a step that sends the event, and the search reports it *before* it drops steps whose inputs do not match. Hence no guess is a lemma until all pass in one round.

Invariants are no part of that circle. Two could break in the same step, each hidden from the other's proof. An invariant is a lemma only once it is proved.

## leads to

The observer's clock runs from the start of the oldest open wait, where P *may* hold, until Q *surely* does. A step with both sides answers itself, unless both are the same
transitions: then it ends one wait and begins the next. For `after`, the clock runs from the newest trigger to any Q that *may* hold. A wait can last for ever in four ways:

| Way | Ruled out by |
|---|---|
| It ends at rest, or time diverges | The clock's bound |
| It takes steps for ever in no time, also in other stations and across switches | `ZenoProof`, for the whole line |
| It is caught in urgent switches | No cycle of those among the markings of open waits |
| It has no bound, but `fair` and `rare` end it | `EndlessPaths`, only without `within` |

`EndlessPaths` looks at each strongly connected part. A path that stays there for ever cannot take a rare edge infinitely often. It cannot come back to a marking where a clock is bounded that
no edge of the part restarts, or where a fair transition surely can fire that no edge of the part fires. Nor can it keep taking an edge whose group has that transition.

**No loop in no time.** Such a path ends up in one strongly connected part of the modes, and fires only transitions without a late window, which are put into one net for `TimeLockProof`.
A station that a switch restarts is first taken to change at will, which bounds the transitions that can recur. If none of those can move it from its declared marking, then
it either is restarted for ever and constant, or is not restarted at all. A switch that keeps nothing must not be able to open another in the same instant, round a loop. All this needs finitely many states, so it waits for the bounds.
A switch is left out of such loops if its guard waits for a station that every switch into its source starts afresh, and that needs time to get there.

## live, AG EF, deadlocks and standstills

A path in a cover shows nothing. So a *prover* must win a game, and a win is a real path from every real state of the marking.

1. It may take a sure option or a sure switch at once. It must win after each step that this can become.
2. It may let the line run: no switch, no `anytime` step, each step when it is due. `TimeLockProof` shows that time diverges on such a run, unless an urgent switch may be open.
   So the run leaves any set of markings in which one clock does not restart, and is bounded or makes a sure transition due for good. The prover must win after each step that leaves the set.
3. Within a *group* it picks the step. Steps of a group start with transitions that have the same windows, so that they are due together. They have the same edges, outer and doubtful
   transitions, none of which stays out, and the same clock guard. So they differ only in exact transitions, and where one is real, all are.

A step that an interface hides takes two games: the line forces an input, and after each such input the station alone forces the step. An exit to another cluster wins only once that cluster's entry has won, so two clusters cannot win by each other.
A marking in which time is bounded has a real edge, which rules out a deadlock. If no urgent switch may be open there, something falls due, which is the goal for a standstill. Exits win for that goal too.

In a mode with a planned end, a marking is also fine if each of its edges falls due or leads to a planned deadlock. That cover shows every `anytime` step.

**A fair path exists** from every state if one can be built without a rare transition: fire the fair ones in turn, and else a step that falls due, or an urgent switch.
So among the markings that steps and urgent switches reach from it, no edge may be both fair and rare, each rare step that falls due needs a rival in its group that is not rare, and the urgent switches must form no loop.

## Failures

A proof that fails has a run in its cover, which may not be real. The whole line is then searched exactly, but only along that run: its stations must show the same changes in the same order.
The interpreter replays what that finds, and the walks' observers judge it. So a mistake in this search can lose a failure, but cannot invent one.

`live` and `AG EF` are the exception, since no run shows that a goal is out of reach. They fail at a marking from which *no* path of the cover reaches the goal. The real run must end in a
state that looks like that marking, and every reached marking that looks the same must be without such a path too.

## The store

A search reads only its cover and its query, which hold no names. The key has every component of both, by reflection, so that a new field cannot be forgotten.
Lemmas and interfaces are a part of the cover that uses them. A search that meets its budget stores nothing.
