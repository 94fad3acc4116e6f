# A wait through changeovers searched each mode once for every exit

Case `breakeng-response-through-changeovers-crawls`. Found by a tester, which is a model.

- **How it showed:** 140 s of processor time, against 6 s as one task.
- **Cause:** Only waits that end in the next task are timed together.
- **Fix:** Once a claim would cost more than four searches with sinks for each entry, the whole graph is asked.
- **Test:** `ExchangedClaimsTest.aWaitThroughAnyOfManyChangeoversCostsAFewTasksForEachMode`.
- **Cost:** Such a property is not reused after an edit, and the searches up to that point are wasted.
