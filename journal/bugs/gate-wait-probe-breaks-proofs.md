# The gate's probe for cut waits broke the proofs

Found by the model that mended the gate.

- **How it showed:** The new test of edits, with `--verdicts-only`, met the internal error "a kept instance has changed". The count then had to answer.
- **Cause:** The probe's sink kept every instance, but without its transitions, and the proofs know a station by those too.
- **Fix:** The sink has the same transitions, with a guard that never holds.
- **Test:** `SeededEditsTest`, which fails on any noted defect.
