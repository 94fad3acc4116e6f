# The search for a far trace came before the later verdicts

Case `core3-far-trace-costs-later-verdicts`. Found by a tester, which is a model.

**How it showed.** All counts were known after 2 s. The rest of `--time-limit` went on the trace to a planned end, and a lost event and a failing `leads to` stayed undecided.

**Cause.** A job asks its further questions only when its tasks have ended, and a task ends only with its traces. Each round of questions waits for the one before in the same way.

**Fix.** A job with a time limit looks 20 times whether the tasks that it needs lack only their traces. It then starts a second driver, from a copy of its plan and the answers so far.
`VerdictsFirst` ends that one's tasks at their verdicts. At the limit, its result is taken if it agrees with the job's own, and decides more.

**Test.** `VerdictsFirstTest.furtherQuestionsDoNotWaitForTraces`, seen to fail before.

**Cost.** Only with a time limit, and only if a look falls into a search for traces: the further tasks run beside that search, and may run twice.

**What failed.** A first version copied only the conclusion, and so missed `core3-far-exit-costs-counts`.
To give the job's own plan the answers so far was not tried: a missing trace changes which questions are asked, so every result would then depend on timing.

**Left.** If the second result is taken, it lacks the traces that the first driver found later.
