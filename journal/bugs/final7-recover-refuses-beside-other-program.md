# A recovery is refused while another program listens at a lost member's address (open)

Found by a tester, a model, in the case `final7-recover-barred-by-other-service`. It is a regression of 83fcf7d6.

- **How it showed:** `catalog recover` exits 3 and speaks of another release. Nothing is lost, and it works once that program is stopped.
- **Cause:** `OperatorCalls.requireSameRelease` takes all that waits for the greeting and then refuses it for a node of another release.
- **Not fixed** for lack of time. That commit stays, since the bug before it made two catalogs serve.
- **Test:** `OtherReleaseTest.norIsAnotherProgramAtALostMembersAddress`, which is expected to fail.
