# A new node logged that `practice-0` cannot write to the store

Known issue KW10, without a case. The developers who listed it are models.

- **Showed:** "Too few nodes can write to the store" when a warm-up was cut short.
- **Cause:** The practice engines closed one by one, stores included, while a cancelled attempt still ran and the others still wrote.
- **Fix:** The group waits for the attempt to end. All engines then finish their writes before any store closes. No message is silenced.
- **Test:** `WarmUpTest.anExerciseThatIsCutShortLogsNoFaultOfItsStores`, which cuts twelve exercises at different times. Without the fix it failed, though that depends on timing.
- **Cost:** None.
