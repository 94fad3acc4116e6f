# A known verdict waits two minutes for a trace that is too long to give

Case `KH8`. Found by a model that read the project's records. It is open in part.

- **How it shows:** Sixteen counters and an odometer put a goal over 250,000 steps away. A check without a time limit has its verdicts in seconds, and gives them after 130 s, when the `TraceAllowance` ends.
- **Cause:** A composition cannot tell such a trace from one that is only hard to find.
- **Test:** `TracingMemoryTest.aCompositionDoesNotWaitLongForATraceThatIsTooLongToGive` is a known issue.
- **Considered, and not built:** No smaller allowance passes it, since the same model without the odometer needs more than three times the work of its verdicts for a trace that other tests demand.
  A lower bound on the steps, from the tokens that the goal needs, would pass it, but would miss an odometer that tests for zero.
