# An `anytime` step beside a long timer hid the proof of unboundedness

Case `lead-anytime-hides-unboundedness`. A lead of the list of known bugs, shown by the fixer, a model.

- **Showed:** A place that gains a token at the end of a long wait was not found to be unbounded.
- **Cause:** The probe chose among the first 1,024 edges, which all were the `anytime` step.
- **Fix:** It takes a wait of over 64 units at the bounds of its windows (`Successors.some`).
- **Test:** `UnboundedTest.growthAtTheEndOfALongWaitIsFoundBesideAnAnytimeTransition`.
- **Cost:** None known.
