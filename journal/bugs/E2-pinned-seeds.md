# E2: two pinned seeds no longer reached their case

Case `E2`. Found by a model that read the history.

- **How it showed:** 164e6da had pinned the seeds 4089 and 5564 for a wrong count. They no longer reached it, and passed.
- **Cause:** They asserted nothing about reaching it, and the simulation's random draws have changed since.
- **Fix:** A test that holds the ledger to the rule directly replaces them (ca220c4).
- **Test:** `LedgerTest.aSearchThatStartsAgainForgetsWhatWasCounted`, in `explore.coordinator`.
