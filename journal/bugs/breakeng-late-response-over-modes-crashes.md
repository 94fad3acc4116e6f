# A late response behind a third exit failed the whole check

Case `breakeng-late-response-over-modes-crashes`. Found by a tester, which is a model. It was never released.

- **How it showed:** The trace of a missed `within` did not replay, so the job ended with an internal error. 0.5.0 exits 1.
- **Cause:** The fix for `core1-response-across-free-modes-crawls` kept the times of the waits behind all exits, but not their traces. The trace ended at the exit.
- **Fix:** It keeps their verdicts, as for any wait that is followed.
- **Test:** `ExchangedClaimsTest.aLateResponseBehindAnyOfManyExitsHasItsTrace`.
- **Cost:** None.
- **What failed:** That fix was tested only on a property that holds, and no random model drew this case.
