# `grams := crates * 1000` wrapped around in the narrow operand

Found by a tester that is a model. The expected value was confirmed on FORTE 3.1.0.

- **How it showed:** A DINT got -25,536 from the INT 40, where FORTE has 40,000, so a broken invariant held.
- **Cause:** A literal took the type of the other operand. 4diac gives it the type that its place expects.
- **Fix:** Expressions are typed from the top down, by the rules of the IDE. See `../structured-text-against-forte.md`.
- **Test:** `ForteValuesTest`.
- **Cost:** Texts that 4diac refuses for their types are now refused. Seven rows of `StStatementsTest` were such texts or asserted the old loop, and were rewritten.
