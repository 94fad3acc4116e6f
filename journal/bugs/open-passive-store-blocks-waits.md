# A store without a step of its own kept every `leads to` from being tried

Case `open-passive-store-blocks-waits`. Found by a reader that is a model.

- **How it showed:** Forty cycle times, each bounded by its own station, stayed open once a switch restarted a station that borrows from a shelf.
- **Cause:** The shelf's forced transitions were suspected of a loop in no time. The shelf was then searched alone, where its events come freely, and so it looped.
- **Fix:** Only spontaneous suspects need clearing, since each step has one. That also holds for `AF` and for the run-out, and within a station that has both kinds.
- **Test:** `OpenVerdictsTest.aPassiveStoreKeepsNoWaitFromItsProof`.
