# The order and the cost of the ladder

A model wrote this, on three plants that other models had written from the manual: a tyre-curing hall, a dairy and an SMT line. The last two have 40 modes in five products, and 25 to 30 stations.
All three led to changes, so none counts as held out. The machine had a load of 20 to 100, so the entry counts [moves](the-cost-of-the-proofs.md), and its seconds are only a guide.

## The problem

On the two large plants, the first pass took 30 s and the second as long again. A trace of each search showed that little of it could have passed anything.

## What each change gave

| Change | Gain |
|---|---|
| A trigger that has come in one mode is not sought in the others, since only a property that is vacuous in all gets the warning. With it, all duties climb [rung by rung](#the-order), and a search that is too large by its markings is not repeated with hulls. | These were measured together. The first pass made 335 searches for safety on the SMT line where it had made 1,704, in 2.3 s for 13.8. On the dairy, 10 were too large where 180 had been. The trace put nearly all of that down to the triggers. |
| An event that a station may ignore gets no assumption | All 249 searches for assumptions in the dairy's first pass went. Each guess had failed, and had had interfaces inferred anew. |
| The products of a line share what is too large | 40 searches for waits were too large in the dairy's first pass, for 153. |
| Those two, and formulas as rows of tests | 44 million moves for 70, up to about the same point of the dairy's second pass |
| The second proof of assumptions ends once the line is too large | 34 searches for 209 on the dairy |
| Formulas read packed markings, a starter's steps are remembered, and a zone is closed only where it was loosened | 13.6 s for 15.3 on the hall, warm, with the same markings and moves |
| The solver for bottom components waits for the search of a short line | It had taken 2 s of each revision of the factory, whose line was searched all the same. |
| Loops in no time are sought once for all products | They took 7% of a revision of the factory, and 5% of the dairy. The gain was not measured alone. |
| What a guard surely says is worked out once for all modes of a cover | That took 5% of the SMT line. The gain was not measured alone. |

Whole checks with `--verdicts-only` on one core of a quiet machine, three runs of each commit in turn. The second commit has the others' work on the proofs too.

| Check | f9bc5889 | 8fe6b8db |
|---|---|---|
| The hall without `live` and takt, cold | 23.7, 26.7, 29.1 s | 18.3, 21.2, 22.9 s |
| The same after an edit of a press's time, on that store | 19.4, 22.4, 23.9 s | 14.4, 15.6, 18.0 s |
| The factory, cold | 17.5, 19.9, 20.2 s | 15.9, 18.1, 19.6 s |

So an edit still costs three quarters of a first check, and the factory's gain is within the noise.

## The order

- Safety duties go by stages: the station with one neighbour, layers of neighbours, two neighbours in a row, all that the question names, and then the line. Within a stage all take their first rung before any takes its second. A new lemma starts the stages again, but repeats only the attempts that it could change.
- From the third pass on, each `leads to` has an allowance of two searches, and gets four times that once all others have had theirs. Its earlier searches are kept, so a new turn costs only the building of their covers.
- I considered a thread for each goal that yields between searches. Lemmas are proved under locks, so on one core that can deadlock. An exception unwinds the proof instead, and nothing takes a search that was put off for one that was too large.

With the instances and transitions of the two large plants shuffled twice, the same invariants, events and deadlocks were open each time.

## The limit of a search

On the dairy a marking has about nine edges, and costs 4.3 µs with them. An edge needs two reads that miss the cache and five passes over some 60 bounds, or about 120 ns. A marking needs some 40 tests and one look-up, or about 250 ns.
That estimate gives 1.3 µs, so the search is about three times from its limit. The profile is flat: no method has more than a tenth of it.

## What failed

- I expected the remembered steps to halve a search. They gave 15%, since most searches have a few thousand markings in each of 8 to 12 modes, and each mode learns its steps anew.
- A slice's interfaces show all that the guards of switches read. Leaving out the guards of switches that keep the slice did not prove the dairy's last invariant within the first two passes. It was not kept.
- The share of markings that a search has not yet gone on from does not tell whether a larger budget will do. It was 3% in a search that needed a third more, and 10% in one that four times the budget did not end.
- The long walks take 10 to 16 s of a large plant before the third pass. Putting them later would delay the rare failures by minutes, so they stay.

## What stands in the way

- **The compiler.** The dairy's first two passes for safety take 27 s in a new process, and 8 s at the third run in the same one.
- **Times are in each key.** An edit of a time repeats each search that has the station, in all five products.
- **Walks** take over a third of a revision of the factory. Half of that only turns bounds into values.
- **A counter inside a station** multiplies its interface's search. A filler that counts 160 crates has 11,906 markings, which are searched again for each set of neighbours.
- **`a implies any k : ...`** needs all its stations at once, if the witness depends on the past. The dairy's `chemicals_contained` is still open.
- **A faulty revision** whose whole line fits, but whose proof fails without a real run to show for it, gains nothing from the later passes. It still uses its 60 s.
