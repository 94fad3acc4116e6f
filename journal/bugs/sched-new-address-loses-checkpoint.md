# A search started from nothing if its holders came back at new addresses

Case `sched-new-address-loses-checkpoint`, found by a tester that is a model.

- **How it showed:** The job stood for 30 s, and resumed 0 states, though `status` listed both holders.
- **Cause:** A checkpoint names its holders with their addresses, which were replaced only for the attempt's own group, and only once.
- **Fix:** Every request for a file looks its node up by name in the leader's latest directory.
- **Test:** `NodeExplorerTest.holdersAreFoundAtTheirNewAddresses`.
