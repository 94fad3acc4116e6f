# Three members at new addresses never served, and `recover` refused

Case `picket-moved-members-block-recover`, found by a tester that is a model. It came with 96055949.

- **How it showed:** Nobody was elected, every request got 503, and `recover` said that a majority is alive.
- **Cause:** To ignore the machine's label, the census matched members by name alone. Members call each other at the stored addresses.
- **Fix:** A member counts towards the majority only if it is at its stored host and port, or answers there.
- **Test:** `CensusTest.membersDoNotCountIfTheirStoredAddressesAreSilent`, seen to fail before. The case passes with `MODE=all` and `MODE=backup`.
- **Open:** If two of three move and a moved one is elected, requests get 503 and `recover` still refuses (`MODE=two`).
  `CensusTest.aMovedLeaderOfAMovedMajorityDoesNotBlockARecovery` is expected to fail. The same rule in `Census.leader()` would also hide a moved leader from `catalog replace`,
  and would start a recovery beside a leader that writes. That was judged by reading, and not tried.
