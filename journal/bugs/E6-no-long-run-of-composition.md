# E6: composition had no long run since its relations changed

Case `E6`. Found by a model that read the history.

- **How it showed:** A fault in the relations once took [200,000 seeds](../invented-events.md) to show. No such run was recorded since they last changed.
- **Cause:** The suite runs far fewer seeds, and the long run is made by hand.
- **Fix:** It was made at e540e71, and [no method disagreed](../long-runs.md) with the interpreter. It found [composition-declines-standstill](composition-declines-standstill.md).
- **Test:** `MethodAgreementTest`, with `-Dreachline.seeds=200000`. It must be run again after each change to the relations or the module spaces. [Long runs](../long-runs.md) has those that were made.
