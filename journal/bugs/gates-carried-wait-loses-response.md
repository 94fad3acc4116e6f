# A response that had come in another mode was lost unnoticed

Found by a tester that is a model.

- **How it showed:** Every stroke tripped an urgent switch, and the gate said "nothing new".
- **Cause:** A local formula sees no switch, so OLD too seemed never to answer.
- **Fix:** `LostResponses` first asks whether the property fails without its response, and then lets a `WaitObserver` follow one wait. See [the design](../the-gate-and-the-grown-language.md).
- **Test:** `LostResponsesTest.aResponseInAnotherModeCounts`, `RandomResponsesTest`.
