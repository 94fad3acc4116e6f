# The retries for a kept graph cost a verdict

Case `breakcli2-graph-retry-costs-verdict`. Found by a tester, which is a model. The fix that added those retries caused it.

- **How it showed:** With a full store, soon after a node had started, `--keep-graph --time-limit 20` left a failing property of 8 states undecided.
- **Cause:** A task's answer was held back during the pauses between the retries, so the job asked no further question before its limit.
- **Fix:** The answer goes to the job at once. The one loop that publishes the model's graph also repeats the tasks whose graphs were lost, beside the job's further questions. It ends when the job does.
- **Test:** `ClusterRunnerTest`: `anAnswerDoesNotWaitForTheRetriesOfItsGraph` and `aRetryIsWithdrawnOnceTheJobNoLongerWaitsForItsGraph`. `aGraphThatAFaultHasCostIsAskedForAgainButNotForEver` now asks for the graph to be published, and demands one more try.
- **Cost:** The retries begin only once all tasks are counted.
- **What is left:** The result still waits for the retries, up to its time limit, and the job keeps its driver's seat. If only the task's node has seen the fault, the answer waits for one more search, without a pause.
