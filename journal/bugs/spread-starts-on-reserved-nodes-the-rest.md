# A task that would fit alone failed beside others (KN3)

- **Found by** a tester (a model) of an earlier release. It was a known issue.
- **Showed as** a job that failed for lack of memory, after six tries beside other large tasks.
- **Cause.** Such tries used up the task's allowance, and nothing kept tasks that looked short from sharing its nodes.
- **Fix.** A try in which others held memory costs nothing. After two, the next has its nodes to itself for 30 s, and each later one for twice as long, up to 64 minutes.
  Guests of the express lane still come, so that short jobs stay quick. A task that lacks memory with no large neighbour fails as before.
- **Tests.** `LackOfMemoryTest.aTaskOutlastsAnyNumberOfLargeNeighbours`, which was an expected failure, and `aTaskEndsBesideAnEndlessStreamOfLargeNeighbours`.
- **Cost.** Other owners' longer tasks wait while the nodes are closed.
