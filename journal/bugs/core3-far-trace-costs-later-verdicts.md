# The search for a far trace came before the later verdicts

Case `core3-far-trace-costs-later-verdicts`. Found by a tester, which is a model.

**How it showed.** All counts were known after 2 s. The rest of `--time-limit` went on the trace to a planned end, and a lost event and a failing `leads to` stayed undecided.

**Cause.** A job asks its further questions only when its tasks have ended, and a task ends only with its traces. Each round of questions waits for the one before in the same way.

**Fix.** A job with a time limit looks 20 times whether a task lacks only its traces. If the answers so far then cover the model, an `EarlyConclusion` asks the further questions from a copy of the plan,
and ends each of its tasks at the verdicts. If the job gives up, that result is taken if it has the same count, all of the job's verdicts, and more.

**Test.** `EarlyConclusionTest`, seen to fail before.

**Cost.** Only with a time limit, and only if a look falls into a search for traces: the further tasks run beside that search, and may run twice.

**Not built.** To give the job's own plan the answers so far would need no copy. But a missing trace changes which questions are asked, so every result would then depend on timing.

**Left.** If the early result is taken, it lacks the traces of properties and the routes that were found later. A task that waits for an exit's path to confirm its entries is not started early.
