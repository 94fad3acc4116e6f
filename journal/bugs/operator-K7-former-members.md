# Former members serve while their successor is out of reach

Case `operator-K7-former-members`, found by a tester that is a model. **Still open.**

**How it shows.** After a recovery onto a new node, all three former members return with the old connection file while that node is paused. They acknowledge 5 results, which are lost when it goes on.

**Why no fix exists.** They were down during the recovery, and no message has reached them since. Their disks, their file and all answers are those of a plain power cut, after which they must serve. The recovery cannot fence nodes that it cannot reach. Merging their later writes into the recovered catalog was considered and dropped: both sides may have ended one job differently, or bound one key to two jobs, and each has shown its answer.

**What was done.** With the new file they now wait for the node that it names, where before they served until it answered. The leader calls on them every 2 s. Each logs an error when it sets aside a copy with writes that the recovery lacks, and that copy is never pruned.

**Test.** `UnavoidableLossTest.formerMembersThatCannotReachTheirSuccessorLoseNothing`, expected to fail.
