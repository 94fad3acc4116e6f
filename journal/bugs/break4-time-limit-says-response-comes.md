# At the time limit, a response that never comes was said to come

Case `break4-time-limit-says-response-comes`, found by a tester that is a model.

- **How it showed:** A failing `leads to` under `fair` got "the response comes, but can take any time", though it can never fire.
- **Cause:** [An earlier fix](time-limit-in-a-message.md) took an interrupted look at the trace for the answer "no". Its test checked only the verdict.
- **Fix:** `FailureMessages` has a third answer, unknown, which is worded as without a trace. So is a response that comes too early.
- **Elsewhere:** The other uses of `unlessInterrupted` were read. Each falls back on "undecided", on a failed job, or on leaving out a trace or a hint.
- **Test:** `OwnPropertiesInterruptionTest` now checks the message at every moment of interruption, and was seen to fail.
- **Cost:** None.
