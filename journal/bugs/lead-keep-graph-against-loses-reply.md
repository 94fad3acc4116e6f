# `--keep-graph --against --time-limit` on a cluster loses a task's reply

A lead of the tester `anvil`, a model, from reading the code. Reproduced by a fixer, also a model.

- **How it showed:** One node with `--memory 32m`, and a counter of 3,000,001 states that allows `no_standstill` and `no_time_lock`. The new model has `property few : not EF m.done >= 1000`.
  The old one has that as an invariant, and `live m.t`. Both run out of memory, and are counted without their properties. All tasks had ended after 18 s, but the job waited for its limit of 50 s,
  and left `few` undecided. Without `--keep-graph` it ended after 15 s, and reported that `few` fails. It shows only if the new model is counted first, which is a matter of chance: that was so in 3 of 12 runs, and all 3 hung.
- **Cause:** The new model's follow-up task was the old model's count. A follow-up keeps no graph, so `SharedRuns`, which compares all options, did not join them. A run's name leaves that option out,
  so `DrivenJob` got two requests for one run, and the second replaced the first. By reading, either task could also withdraw the other's run, and so could one that was being cancelled as its twin started.
- **Fix:** `OpenRequests` gives each job one request for a run. All its tasks that name the run get the reply, and only the last to leave withdraws it. One that wants the graph still asks again if the run kept none.
- **Tests:** `ClusterRunnerTest.twoTasksOfAJobThatNameOneRunAreBothAnswered` and `aRunIsWithdrawnOnlyByTheLastTaskOfAJobThatWantsIt` fail without it.
  On real processes, all 9 runs with the fix ended within 26 s with the verdict. The new model was counted first in 4 of them.
- **What failed:** With a property in the new model alone, the old model's task had ended before the follow-up began, since a task that is short of memory waits until it has all of it.
- **Cost:** One entry in a map for each open request.
