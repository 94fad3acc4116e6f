# A member that was killed while it caught up took itself for the only one

Case `operator-killed-while-catching-up`, found by a tester that is a model.

**How it showed.** n1 of two lost its disk, was killed once while it caught up, and elected itself on the part of the log that had arrived. n2 set its whole copy aside: 16 of 17 results were 404.

**Cause.** Replaying old entries wrote the old list of members over the present one, and Ratis wins an election without any call if its log names it alone.

**Fix.** The stored roster never goes back, and Ratis's elections are paused until the log has reached it.

**Test.** `OlderMembersTest.theFirstMemberDoesNotLeadOnTheStartOfTheLog`, with and without a restart. The case's `run` times its kill by the `group` file going back, which no longer happens, so it now passes without a kill in the middle. The test stops the transfer by the log's length instead, and a copy of `run` that does so killed n1 three times in the middle and lost nothing.

The rules and their costs are in [old-members.md](../old-members.md).
