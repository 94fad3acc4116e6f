# A new top-level `leads to` ignored the kept graph

Case `reuse-response-ignores-kept-graph`. Found by a tester, which is a model.

**How it showed.** After `--keep-graph`, a new wait for a step explored twice the states of the model. The answer was right.

**Cause.** Such a wait is put to a task with further configurations: sinks, for the time beyond its exits, and a root before several entries. No graph is kept for that task.

**Fix.** Those configurations have one or two states each. `FringedTask` recognises them by their form, finds the graph of the rest, and adds a part for each such state.
It reads the kept markings to tell which sinks are entered, so the graph is exact, also for a user's model of that form.

**Tests.** `ReuseLimitsTest.aNewResponseAcrossSwitchesIsJudgedOnTheKeptGraph`, which was expected to fail, and `ExchangedClaimsTest.questionsWithSinksOrARootAreJudgedOnTheKeptGraphs`.
On 40 seeds of the second, 202 such tasks were loaded, and had the interpreter's counts and verdicts. Five were explored.

**Cost.** One more look-up in the store for each such task.

**Not built.** To ask the whole model, whose graph is kept: that may be 40 times the one region, and has no stored answer where the regions have. To ask first whether the wait can reach an exit: in the case it can.

**Left.** A wait that goes on from one of a task's several entries needs only some of its states, and the graph does not tell which (`ReuseLimitsTest.aWaitFromOneOfSeveralEntriesIsJudgedOnTheKeptGraph`, expected to fail).
One thread reads the markings, and stops after 16 parts. So a larger task with an exit that never opens is still explored.
