# The tests' question whether a formula holds was always answered yes

A model found and fixed it.

**How it showed.** The first test that expected a formula to be false failed.

**Cause.** `BlockCommands.holds` went by the exit code of `query`, which is 0 for any decided answer.

**Fix.** It asks whether the trace to the first such state is empty. All earlier assertions turned out to be true.

**Tests.** `BlockOutputsTest` has questions with both answers.

**Cost.** None.
