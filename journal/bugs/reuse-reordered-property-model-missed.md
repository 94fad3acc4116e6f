# A model with properties missed its result after a reordering

Case `reuse-reordered-property-model-missed`, found by a tester (a model).

- **How it showed:** Listing equal instances, or the operands of `and`, in another order had the model explored again.
- **Cause:** Claims had no part in the labelling, and kept their order and that of their operands.
- **Fix:** `ClaimGraph` adds them to the graph. They are written by rank, with sorted operands, and their verdicts are put back in the user's order.
- **Test:** `CanonicalTaskTest.theOrderOfInstancesPropertiesAndTheirOperandsIsIgnored` and `verdictsComeBackInTheOrderOfTheClaims`.
- **Cost:** Stored results of models with properties are computed once more. Where several operands fail, the trace may show another of them. The labelled graph is larger by the formulas.
