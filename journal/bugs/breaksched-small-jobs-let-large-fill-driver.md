# Small jobs gave their seats to large ones, which filled the node

Case `breaksched-small-jobs-let-large-fill-driver`, found by a tester that is a model, who tried to break the weighed seats.

- **How it showed:** Models of 30 MB arrived while small jobs only waited. A job failed with a full heap, and once the node ended.
- **Cause:** A seat that a waiting job gave up was not weighed.
- **Fix:** Only a job whose leaving makes room for files gives its seat up.
- **Test:** `BusyDriversTest.aSmallJobGivesItsSeatToALargeOneOnlyIfThatFits`, seen to fail before.
