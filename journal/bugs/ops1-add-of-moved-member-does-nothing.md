# `catalog add` of a member at a new address did nothing

Case `ops1-add-of-moved-member-does-nothing`. Found by a tester, which is a model.

**How it showed.** It exited 0 and `status` showed three members, of which one had no copy.

**Cause.** Both went by the name alone.

**Fix.** `add` removes the old address, and adds the new. `status` shows the member as down and the node as `MOVED`. `replace` refuses a name that was never a member's.
The leader now tells which members it hears, so one that has only just started shows as `starting`, not as `DOWN`.

**Test.** `MovedMemberTest.aNameThatIsAddedAtAnotherAddressGetsACopyThereAndItsOldMachineGivesWay`, `StatusReportTest`.

**Cost.** A new field `down` in `GET /status`.
