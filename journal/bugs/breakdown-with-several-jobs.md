# Work that broke down a busy member, or the leader, took the majority (KC4)

- **Found by** a model, in an earlier release. It was a known issue.
- **Showed as** two of three members down after one job.
- **Causes.** A breakdown held work back only if the node had worked for one job. And the leader said its last words to itself, so its successor knew nothing.
  The test was thought to show the first cause, but its task had landed on the leader.
- **Fix.** All work of a node that broke down is kept from the majority. A leader that breaks down tells the other members which jobs and tasks it had.
- **Tests.** `CrashingNodesTest.aTaskThatEndsANodeWithSeveralJobsTakesAtMostOneMember`, which was an expected failure, and `noJobOfAMemberThatBrokeDownRisksTheMajorityUntilThatIsBack`.
  On three processes, a debugger made the leader's thread fail. Its task waited until it was back, and all three jobs ended with the right counts.
- **Cost.** If only members are left and the catalog can spare none, the innocent work of that node waits too, until it is restarted. One more message between nodes.
- **Limit.** A leader names only the tasks that it coordinates, and one that ends with a full heap may say nothing.
