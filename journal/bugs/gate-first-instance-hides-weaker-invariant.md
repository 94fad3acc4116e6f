# A module's first instance comes with a narrowed output

- **Case:** `gate-first-instance-hides-weaker-invariant`.
- **Found by:** The design review, made by a model.
- **Showed:** The first instance of a buffer overflowed, the output under its invariant was narrowed, and the revision passed.
- **Cause:** The demands of a module were compared as text.
- **Fix:** `ModuleSite` adds each output and connection behind the names of a demand.
- **Test:** `ObligationsTest.aModuleWithoutInstancesKeepsItsDemands`.
- **Cost:** None.
