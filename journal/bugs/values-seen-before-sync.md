# Values were reused before they were durable

Case `values-seen-before-sync`. A tester, which is a model, left it as a lead without a script.

- **How it showed:** It was found by reading. No wrong answer is known.
- **Cause:** `WriteBehind` served its queue to readers, and `Spaces` kept a module's space for all tasks even if the store had refused it.
- **Fix:** A reader waits for the writes of its key, for at most 5 s, and then reads the store. A space that was not stored serves only the task that built it.
- **Test:** `WriteBehindTest` and `ComposerTest.aSpaceThatCouldNotBeStoredServesNoOtherTask`. `ComposerTest` had relied on reuse without a store, and now has one.
- **Cost:** A look-up right after the same task ended waits for a sync. Without a writable store, each task builds its spaces again.
