# After a fault, a spread job was retried on too few nodes and lost its verdict

Case `deep-spread-retried-on-too-few`, and its script `two-crashes`. Found by the tester `deep`, which is a model. 22f48e5 has it too.

After one crash a `--spread 13` job ran on 7 and then 8 nodes, and its property was undecided with all 13 up. On two nodes, two crashes did the same. A broken link does it too.

**Cause.** After any failure `SpreadRuns` kept a run from the catalog's members for good, from 12 nodes on. And `Attempts` counted only missing nodes as memory still to be had, not those that had come back.

**Fix.** A lack of memory is not final while the group is smaller than `Run.fullSpread`, and the next attempt gets that many nodes, members included.
A run that was left one node because its links keep breaking tries them again, and may go to disk from then on. Its allowance of broken attempts ends that.

**Tests.** The `aSpreadTask…` tests of `LackOfMemoryTest`. Both scripts pass.

**Cost.** A spread task that fits nowhere takes one more attempt after a fault.

**A smaller stand-in.** Nodes were still counted whatever their size. On real nodes of 24, 24 and 600 MiB, a `--spread 1` job lost its verdict when the large one was killed and came back 40 s later.
Now a spread run that has run out of memory gets only the largest nodes (`Run.bestNodeBytes`), and waits up to 5 minutes for a missing one that is larger. A new leader does not know the size of a missing node, and waits for any.
Tests: `aSpreadTaskWaitsForALostNodeThatIsLargerThanItsStandIn`, `aSpreadTaskThatFitsNowhereWaitsOnlyForALargerNodeAndNotForEver`. Cost: on unequal nodes, such runs take turns on the largest.

A new leader forgets what memory a run needs. That costs attempts and no verdict, since a lack of memory is final only in an attempt that the same leader has allowed to go to disk.

**Open.**
- A node whose disk is full or hangs is not waited for, so a task may go to disk without it. `NodeDiskTest.aTaskWaitsForTheMemoryOfANodeWhoseDiskHangsForAWhile` is expected to fail.
 

For a lack of memory after the count, see `bugs/lead-memory-unused-after-the-count.md`.
