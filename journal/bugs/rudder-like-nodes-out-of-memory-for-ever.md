# On nodes of nearly equal memory, a spread task never went to disk

Case `rudder-like-nodes-out-of-memory-for-ever`, found by a tester that is a model. It came with the untested part of the fix of `anvil-spread-job-blocks-idle-nodes`.

- **How it showed:** One member had 4 KiB more than the others. A `--spread 1` job ran out of memory on the same worker every second, without end.
- **Cause:** The offer took nodes within 1% for equal, but the test for "a larger node is to be had" compared to the byte.
- **Fix:** `Run` has the tolerance, for the offer, that test and the wait for a missing node.
- **Test:** `LackOfMemoryTest.aNodeWithAFewMorePagesKeepsNoSpreadTaskFromTheDisk`. The case passes.
