# A counter that ran away in one slice barred all larger ones

Found by a developer, a model, in a trace of the proofs of an SMT line.

- **How it showed:** a reflow oven books slots of the cooler behind it. Its bounds, an invariant and three required events stayed open in all 40 modes.
- **Cause:** in the oven's slice alone, slots are freed without end. That overflow was noted as "too large", so no slice with the oven was tried again, though the one with the cooler has 1,888 markings.
- **Fix:** an overflow says nothing about larger slices, and is not searched again with a larger budget.
- **Test:** `SafetySlicesTest.aCounterThatOnlyANeighbourHoldsBackIsProvedWithThatNeighbour`.
