# `cluster up` never started a member that its file did not list

Case `ops-up-never-starts-new-member`. Found by a tester, which is a model.

**How it showed.** It failed after 90 s.

**Cause.** It started only a few nodes until one was ready, and none is without every member.

**Fix.** A node that listens no longer counts against that limit.

**Test.** `LocalClusterTest.onOneCoreUpStartsTheMembersThatTheFileDoesNotList`.

**Cost.** None.
