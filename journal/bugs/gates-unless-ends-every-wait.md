# `unless` ended every wait, and the gate passed

Found by a tester that is a model.

- **How it showed:** Every start jammed, and the part was finished long after the jam.
- **Cause:** The question `EF (P and EF Q)` let the path pass through the excuse.
- **Fix:** `LostResponses` first asks whether the property fails without its response, and then lets a `WaitObserver` follow one wait. See [the design](../the-gate-and-the-grown-language.md).
- **Test:** `LostResponsesTest`, and `RandomResponsesTest` against the interpreter.
