# Two older disks of five made the three whole members give up their copies

Case `operator-minority-of-older-disks-wins`, found by a tester that is a model.

**How it showed.** n1 and n2 returned first, with disks from when they were the only members, and elected a leader. The other three set their copies aside.

**Cause.** The old disks waited only for their own list, and a leader that its own old list confirmed was obeyed.

**Fix.** They wait for the nodes of the connection file that they have never seen. If the file is old too, their leader is stale: it is obeyed by nobody, stops serving, and is replaced.

**Test.** `OlderMembersTest.olderDisksWaitForTheMembersOfTheConnectionFile` and `olderDisksThatHaveElectedALeaderGiveWay`, with 2.

The rules and their costs are in [old-members.md](../old-members.md).
