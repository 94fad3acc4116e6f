# A node that was lost while its group shrank stalled the task for 30 s

Case `tiller-killed-leaver-stalls-task`. Found by the tester `tiller`, which is a model. 22f48e5 has it too.

**Cause.** The leader counts a node out of an attempt as it sends the `Resize`, so its loss ended nothing. The coordinator, which still had states there, waited for its wave to time out.

**Fix.** The leader remembers the nodes that an attempt has had, and tells the coordinator when one is lost (`Order.LeaverLost`). That ends the attempt as interrupted only if it still has a worker there or waits for one.
The leader does not decide this itself: it cannot know when the handover is over, and would end attempts, and blame jobs, for nodes that they left long ago. The ending is the one that came after 30 s before, so the blame is the same.

**Tests.** The two `theLossOfANodeThat…` tests of `ShrinkingTest`, and `OrdinaryFaultsTest.theLossOfANodeThatATaskHasLeftIsOnlyToldToItsCoordinator`. With the new calls made idle, the first and the last fail; the other guards against ending too much.
The case with `FAULT=pause` stands still for 9 s, and with `kill -9` for at most 3 s in eight tries.

**Cost.** One more kind of order. By reading, a leaver that is lost together with a change of leader still costs the 30 s, since the new leader never knew it.
