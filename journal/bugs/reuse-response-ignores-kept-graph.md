# A new top-level `leads to` ignores the kept graph

Case `reuse-response-ignores-kept-graph`. Found by a tester, which is a model.

**How it showed.** After `--keep-graph`, a new wait for a step explored twice the states of the model. The answer is right.

**Cause.** Such a wait is put to a task with further configurations, for the time beyond its exits. No graph is kept for that task.

**Fix.** None. Still open.

**Test.** `ReuseLimitsTest.aNewResponseAcrossSwitchesIsJudgedOnTheKeptGraph` is expected to fail.

**What failed or was guessed wrongly.** Asking first whether the wait can reach an exit does not help: in the case it can.

**Left.** The owners could load the task's own graph and add the states of those configurations. Or the driver could ask the whole model, whose graph is kept, if it knew of that graph.

**Both were weighed a second time, and neither was built.** The whole model's graph may be 40 times that of the one region asked, and its task has no stored answer where the regions have. So a kept graph
could make a check slower, or cost its verdict under a time limit, unless the driver first looked up every question. Parts for the sinks, added to a manifest, would also count sinks that no state enters, and that count
would be stored for any task of that form. The owners must find those states from the exits, but today they search nothing once they have loaded.
