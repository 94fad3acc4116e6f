# The path to a far exit cost a sound model its counts

Case `core3-far-exit-costs-counts`. Found by a tester, which is a model.

**How it showed.** A batch was counted in seconds. The rest of `--time-limit` went on the path to its exit, and the check ended as `failed`.

**Cause.** The plan learns which exits are met only from a task's final answer, which waits for its paths. Only then could it ask for the next group with its right entries.

**Fix and cost.** Those of `core3-far-trace-costs-later-verdicts.md`.

**Test.** `VerdictsFirstTest.theCountBehindAnExitDoesNotWaitForItsPath`, seen to fail before.
