# A spread task that could not pass held up those that could

A lead from a tester, reproduced by a fixer. Both are models. Case `leads-spread-passer-holds-up-others`.

**How it showed.** On nodes of 24, 24, 24 and 32 MiB, two long tasks took turns on the largest. Behind them came a job with `--spread 4`, and then one of 9 states with `--spread 1`.
That had not started after a minute, beside three idle nodes.

**Cause.** Later tasks [may pass on the small nodes](anvil-spread-job-blocks-idle-nodes.md). The wide one found too few of those, and so all others queued behind it, although that could gain it nothing.

**Fix.** A passing task for which the small nodes are too few is skipped. One that merely finds them busy still keeps its place.

**Test.** `LackOfMemoryTest.aSpreadTaskThatWaitsForTheLargestNodeLeavesTheOthersToLaterOnes`, whose second case failed before.

**Cost.** Once the wide task is first in line, it may wait one more turn for a task that passed it.
