# Following a long run took the square of its length

Case `proofs-long-counter-stalls-verdicts`. Found by the tester `proofs`, a model.

- **Showed:** `--verdicts-only` gave no verdict for minutes on a model that a count ends in seconds.
- **Cause:** `Refuter` made each marking of the run a fact of the cover, and a search works out and stores every fact for every marking.
- **Fix:** The run's sights are no facts any more. `GuidedObserver` makes and tests only the present one and the next. `Refuter.seek` and `.follow` both go that way.
- **Test:** `ProofBudgetTest.aLongRunIsFollowedInMemoryThatGrowsOnlyWithItsLength`.
- **Cost:** A guided search tests two formulas for each move, where it read two bits.
