# `catalog recover` threw out a leader that only the command could not reach

Case `ops1-recover-overrides-live-leader`. Found by a tester, which is a model.

**How it showed.** A healthy catalog of three was left with two members.

**Cause.** It asked only nodes that claimed to lead.

**Fix.** Every running member passes the question on to its leader.

**Test.** `RecoveryReportTest.aLeaderThatOnlyTheCommandCannotReachStays`.

**Cost.** None.
