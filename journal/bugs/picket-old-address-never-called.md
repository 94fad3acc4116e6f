# A former member whose name lived on at another address served as a second catalog

Case `picket-old-address-never-called`, found by a tester that is a model. 22f48e5 did not have it with three members, and 1975115a opened the form with one.

- **How it showed:** After a recovery under the old name at a new address, the old machine booted. It gave complete results that the catalog denied.
- **Cause:** Former members were told from present ones by name, so the leader never called the old address.
- **Fix:** The leader sends a fence every 2 s to each other address at which a member's name was seen, and `recover` passes such addresses on.
  A fence covers only an earlier generation, so it does nothing if it reaches the present member or the caller.
- **Rejected, by reading:** Calling them like other former members. The old node would find its name in the group, and join as a second member of that name.
- **Test:** `MovedMemberTest.theCopyAtTheOldAddressServesNothingAfterTheRecovery`, seen to fail before, and `aMemberThatItsOldAddressStillReachesKeepsServing`. The case passes with one member and with three.
- **Cost:** The old copy is not set aside. Its node logs that it waits for a recovery until the operator stops it. It can still serve until the first fence arrives.
- **Not covered:** A name that `catalog replace` freed and that was added again elsewhere, with no recovery between. The old address is then of the same generation, and the fence passes it by. Not tried.
