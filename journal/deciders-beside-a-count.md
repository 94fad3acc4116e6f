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
