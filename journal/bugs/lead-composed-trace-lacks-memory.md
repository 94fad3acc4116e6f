# A trace that ran out of memory took a composition's counts and verdicts with it

Case `lead-composed-trace-lacks-memory`. Found by the fixer, a model, while it looked for others of the kind of `stress-composed-trace-fills-heap`.

- **Showed:** four counters with a failing `not E[p U q]` ran out of memory in a pool that holds the count and the verdict with ease.
- **Cause:** the rings around a goal, and `QuickestPaths`, could use up the memory. That leaves the forest unfit for use, so the whole composition failed.
- **Fix:** `Contest` composes again, with paths sought only state by state. If one is then missing, `MethodRace` still explores a task of up to 1e9 states, as it did
  before, and keeps the composed answer if that fails too.
- **Test:** `TracingMemoryTest`, and `MethodRaceTest.aCompositionThatLacksMemoryForItsPathsAnswersOnlyIfExplorationFails`.
- **Cost:** a second composition, only where the first used to fail.
- **Later:** the rings of a trace that must stay within a set had no limit on their time. Twelve counters of 400 had no result after 40 s, though the verdict was known at once.
  They now take turns with a guided search among the states that lead to the goal (`ConfinedPaths`), and that model takes 3 s. Such a trace need not be a shortest one.
  `TracingMemoryTest.aFarTraceThatMustKeepWithinASetIsFound` shows it. The tests that needed an endless search got a goal over 250,000 steps away.
- **Left:** for such a goal, or one that misleads the guide, the search still has no limit. One would leave out traces that come today. `TracingMemoryTest` shows it, as expected to fail.
- **Tried on the way:** giving up the rings once memory is half used would leave out traces that fit today. Judging all claims before any trace would compute each failing one twice.
