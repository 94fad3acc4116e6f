# The only member's backup never served under its name at a new address, and `recover` refused

Case `winch-sole-backup-at-new-address-stalls`, found by a tester that is a model.

- **How it showed:** The node led, every request got 503, and `recover n1=NEW` said that the catalog needs no recovery.
- **Cause:** Members are known by name, so the node led. Requests went to the address in its stored list, and the command saw a leader.
- **Fix:** For the command, a sole member does not count if it answers at another address than the stored one, and nobody answers there. `recover` then stores the new address, as the manual says.
- **Test:** `MovedMemberTest.aRecoveryStoresTheNewAddress`, seen to fail before. The case passes.
- **Not changed:** Until then, the node's log does not name the cause.
