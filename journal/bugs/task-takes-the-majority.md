# A task that ends its nodes could take the catalog's majority

No case; the fixer of `stress-K17`, a model, left it as a known issue. On three or four nodes the first retry went to a second member.

**Fix.** A node that breaks down now leaves evidence: last words from `ThreadFailures`, or a full old generation in its last heartbeat. If it worked for one job only, or is the second under the same work, that work takes no
member while the catalog cannot bear another loss.

**Tests.** `CrashingNodesTest.aTaskThatEndsItsNodesTakesAtMostOneMember`, now also on three and four nodes, and `aTaskThatFillsTheHeapOfItsNodesTakesAtMostOneMember`; `ThreadDeathTest` for the last words.
No model is known that still ends a real node, so this was not shown on a running cluster. Only the farewell after SIGTERM was, which takes the same way.

**Cost.** If a member of three breaks down for a cause of its own while it works for one job, and no plain node is up, that job waits until the member is restarted.

**Still open.**

- Work that ends nodes without a sign, as through the kernel's killer, takes a second member after 30 s unless the first is restarted, which systemd does in 2 s. Holding it longer was the regression
  `turns-machine-shutdown-stalls-job`: the leader sees the same in both. The same holds if the first node that broke down worked for several jobs. Test: `aTaskThatEndsItsNodesWithoutASignTakesAtMostOneMember` and `aTaskThatEndsANodeWithSeveralJobsTakesAtMostOneMember`, expected to fail.
- Work that ends a whole group at once gives no warning. Only keeping every first attempt from a majority of the members would help, which leaves a cluster of three one node to search on.
  Test: `aTaskThatEndsItsWholeGroupLeavesTheMajority`, expected to fail.

**Later.** See [breakdown-with-several-jobs](breakdown-with-several-jobs.md) and [work-that-losses-follow](work-that-losses-follow.md).
