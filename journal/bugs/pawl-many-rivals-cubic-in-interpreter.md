# Thousands of rivals for one token took the interpreter cubic time

Case `pawl-many-rivals-cubic-in-interpreter`, found by a tester that is a model. It came with the fix of `gear-second-shared-place-hangs-search`.

- **How it showed:** With 2,500 forced transitions on one token, tracing ended in "no progress for 120 s".
- **Cause:** `Threats` worked out a place's bound anew for each transition that was left out.
- **Fix:** It keeps the bound of each place, and polls for a cancel when it works one out.
- **Test:** `RivalTransitionsTest.theRivalsOfOnePlaceShareItsBound`, which counts those polls. The case passes.
