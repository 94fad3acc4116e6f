# reuse-kept-graph-keeps-trace-left-out

**Found by** the tester `reuse`, a model. A trace that had given way to a shorter one stayed left out after the shorter one's invariant was deleted.

**Cause.** `GraphQuery` took `TOO_LONG` for a fact about the goal, for witnesses and for verdicts. It is a fact about the goal's rivals.

**Fix.** Only whole paths are carried over. Any other is sought again, and the task is computed again if that takes long. Outcomes stored with the fault are retired (`outcome 3`).

**Test.** `LongTracesTest.aTraceThatGaveWayIsBackOnceItsRivalIsGone`.

**Cost.** A revision whose trace really is too long may be computed again where the kept graph used to answer.
