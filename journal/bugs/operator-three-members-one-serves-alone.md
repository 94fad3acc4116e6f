# A member of three on an older disk served alone

Case `operator-three-members-one-serves-alone`, found by a tester that is a model.

**How it showed.** n1 returned first, with a disk from when it was the only member and the present connection file. It denied 5 results, and lost the 5 that it then acknowledged.

**Cause.** The nodes of the connection file were asked, but their silence was ignored.

**Fix.** A member waits for every node that a file names and no answering copy has seen.

**Test.** `OlderMembersTest.olderDisksWaitForTheMembersOfTheConnectionFile` and `olderDisksThatHaveElectedALeaderGiveWay`, with 1.

The rules and their costs are in [old-members.md](../old-members.md).
