# A wait through 2,500 tasks overflowed the stack

Case `review-long-wait-overflows-stack`. Found by a tester, which is a model.

- **How it showed:** The job failed with an internal error.
- **Cause:** The wait was followed by recursion, and its times came back one task a round.
- **Fix:** A wait through more than 64 tasks, or any claim after 128 rounds, goes to the whole graph. Three look-ups that were linear in the tasks are maps.
- **Test:** `ExchangedClaimsTest.aWaitMayPassThroughOverAThousandTasks`. 25,000 configurations took 54 s.
- **Cost:** Such a property is not reused after an edit.
- **What failed, or was guessed wrongly:** A work list was not built: it would save the stack, but keep a round for each task, each of which visits all.
