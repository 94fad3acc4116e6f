# The cost of the proofs

A model measured these while it built [the proofs](proofs-on-interfaces.md). The machine was shared and busy, so the entry counts *moves*: one edge
followed from one zone. A quiet core makes about three million a second. The times of whole commands are in [the manual](../docs/performance.md).

## The factory line

Its 40 modes form five clusters. Each needs one search of the whole line for the takt and one for the games. Such a search has about 50,000 markings
and 1.1 to 1.2 million moves, and takes 12 to 16 MB. The five takt bounds are 31,620, 35,691, 71,191, 141,441 and 205,941 ms, the same as the prototype's.

## Zones during a wait

At first a marking's zones became one hull once there were 48. In about one revision of eight, that gave a takt of 45,603 ms where 34,268 is true.

I guessed that this was a real race, too narrow for the walks, and built a search for the run. It found none. The hull had lost how the wait's clock relates to the ovens' clocks.
That search first kept every zone apart, which was too large. It now merges zones as the proof does, and goes back through them for one point at a time.

Now a new zone is merged with the nearest one alone:

| Most zones of a marking | Moves | Bound |
|---|---|---|
| 4 | | too loose |
| 12 | 1.6 million | exact |
| 48 | 3.5 million | exact |
| no limit | 5 to 6 million | exact |

So a wait has 16, and 64 in the last pass, since 16 were too few for one cluster of a line with four ovens.

## The order of a search

A marking is expanded again whenever its zones grow, so the order matters.

| Next marking | Moves of one takt search |
|---|---|
| First in, first out | 1.65 to 1.87 million |
| Sweeps over all markings | 1.85 to 1.95 million |
| New markings are admitted only once the old ones are stable | 1.28 to 1.36 million |
| The oldest that has changed (chosen) | 1.14 to 1.19 million |

## Other plants

Another model wrote a bottling line and a plating line without seeing the proofs. Neither was decided at first, and both led to changes, so neither counts as held out any more.

- Bottling needed a stronger proof against loops in no time, and one search of the line for many questions.
- Plating left every `leads to` open, and the check that fairness leaves a path.
- The small bottling line and the small and medium plating lines are now decided. The medium bottling line keeps one property open.
- The ladder alone decided none of the 212 mutants of the tiny plating line in [the second reading](second-reading-of-the-proofs.md).

## Failures that the proofs find

On random lines whose verdicts the exact search knows, the search along a failed proof refuted 453 of 454 false invariants, 279 of 379 false CTL formulas and 192 of 244 false `leads to`, without the walks.

[Symmetry, and progress along a line](symmetry-and-progress.md) has what came after these figures.
