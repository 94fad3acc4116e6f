# `unless` excused every wait for a state (N17)

Known before; a tester that is a model wrote the case.

- **How it showed:** The press was never idle again, and the gate passed. Exchanging the response and the excuse passed too, which the new test of edits found.
- **Cause:** The claim joins both in one formula, and nothing kept them apart.
- **Fix:** `Property.excused` has both. It is part of a local property's meaning, and of the form by which two models are the same. `LostResponses` first asks whether the property fails without its response, and then lets a `WaitObserver` follow one wait. See [the design](../the-gate-and-the-grown-language.md).
- **Test:** `LostResponsesTest`, `SeededEditsTest`.
