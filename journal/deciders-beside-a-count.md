# Deciders beside a count

**Problem.** Models in tenths took about a tenth more processor time than with 0.6.0. Beside a long count, the deciders (walks and proofs) held one of six nodes for 45 to 160 s, or all idle threads of one machine,
although the count would answer everything. In a profile of 60 small revisions on three threads they had 8% of the samples: their head start of 5 s ran while a job only waited for its turn.

What they are for is the check whose count never ends. So the question was how to tell that early. This is when their rulings come, by their own processor time:

| Model | Rulings | Longest time without one |
|---|---|---|
| The factory, in tenths or in milliseconds | 1,920 within 11 s | Under 3 s |
| The line with 40 modes, full size | 667 within 3 s, and 5 more at 19 s | 16 s |
| A pallet loop of 1e11 states | 2 at once | All the rest |

| Option | Why, or why not |
|---|---|
| A longer head start | It delays the factory in tenths as much as it spares the others. |
| A tenth of the count's processor time | The factory's verdicts would wait for 110 s of a hopeless count. A run that is stopped also loses the proof under way. |
| **A trial that ends after 5 s without a ruling, or as long as it had worked before** | Chosen. It never stops the factory, and stops the other two after 5 to 8 s. |

A whole run follows after five minutes, at a quarter of the time limit, or when the count meets a limit. A line with delays of 2,000 units has it at once, as before, since its count is seldom in reach.
The price: the five late verdicts of the second model show only with its count. And deciders get idle cores only once their job's tasks have worked for 3 s. Only the first two rows were measured; the options were reasoned from them.

A lone revision of the second model now gives its deciders 9.5 s. The five minutes are a guess, and no cluster was timed with the trial.

## The trial begins after 20 s

A second model found the trial to be the largest cause of what tenths had lost against 0.6.0. With its compiling it doubled a lone revision of the second model, from 36 to 41 processor seconds to 62 to 75. In 130 medium revisions on three cores it took 9%, and writing the model's bytes 4%.
So the longer head start was taken after all. The trial changes no result, and only shows verdicts early. The factory in tenths now shows them 15 s later, unless a time limit, `--fail-fast` or `--verdicts-only` asks for them.

On a quiet machine of 32 cores, with the builds in turn and equal counts, the lone revision now takes 35, 37 and 39 processor seconds for 34, 35 and 37 in 0.6.0, and 15 s of wall time in both. The night of 300 medium revisions takes 490, 509 and 526 for 455, 462 and 492. That is still a tenth more, and I did not find the rest of the cause.

On three cores of an overloaded machine the lone revision then took 36, 46 and 59 s, for 36 to 38 in 0.6.0: the last two lasted well over 20 s, and so met the trial. The night there gained nothing (349 s for 295), since its jobs wait for longer than that. Counting the 20 s in processor time would mend both, and is not done.

`compare.py`, whose checks have one thread and so no trial, stays at 1.06 times 0.6.0. The smallest model takes 0.25 s more, half of it in the compilers, and no method has more than 0.04 s of that. The start itself is as quick as before.
Only `changeover_7` is over the limit, at 21 s for 12, when a search starts beside its composition. Letting a composition finish for eight times its count, not five, did not change that.

## A second reading

A model that wrote none of this looked for verdicts that the trial could cost.

- **One way was real.** A count may end whole, but leave a property undecided for lack of memory. If the trial had given up by then, the job ended at once, where deciders that had worked on might have had that verdict. They now start again, for as long as the count has taken. `DecidersTrialTest` has that case, and the restart beside a long count.
- **The store is safe,** by reading alone. A run that has given up is never stored as whole, a trial has another name than a whole run, and a slice is noted as too large only if it has passed its own budget.

## One long wait is no line in milliseconds

A model that timed the nights on machines saw the deciders hold one of three threads beside the count of `lines`, 34. Its timers are under 300 units, but for one of 14,922, and that one gave it a whole run in place of a trial.
The line must now also have many long timers, by the rule that chooses zones. I timed it only against 0.6.0, and not against the build before. On six threads of a quiet machine it takes 81, 85 and 87 s for 91, 76 and 72, and 397 to 437 processor seconds for 313 to 359.
I took the trial for a small part of that quarter. **That was wrong.** This line has 362 verdicts, and the trial found one now and then, so it never counted as fruitless.
In a profile on an overloaded machine it had over half of all samples, and the check took twice as long as in 0.6.0. A trial now ends after 20 s of processor time, in which a factory line is decided.

| In turn, on six threads of a quiet machine | Seconds | Processor seconds | Samples: the search | Compositions | Walks and proofs |
|---|---|---|---|---|---|
| 0.6.0 | 83, 64, 68 | 304, 269, 302 | 8,300 to 9,700 | 1,030 to 1,190 | 0 |
| With that limit | 87, 83, 72 | 353, 375, 306 | 7,400 to 9,200 | 2,360 to 2,750 | 670 to 780 |

The samples are of a second check that ran beside each. This was another machine than above, so the limit's gain alone is only known through 0.6.0: the median's excess fell from 34% to 17%.
The search is no slower. A third of the excess is the trial, and two thirds are compositions, which now work over twice as long on this line. I suppose that is since they now take tasks with `anytime` windows, but I did not check that.
The price of the limit: a large line in tenths whose count never ends shows its later verdicts only after five minutes, unless it has `--verdicts-only` or a time limit.
