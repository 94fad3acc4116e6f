# tcatalog-drained-member-never-returns: a drained named member never got its place back

- **Found by:** a tester, a model.
- **How it showed:** It was paused until a worker stood in, and stayed out. Once that worker was released, one loss stalled two running named members.
- **Cause:** The leader looked for returned members only among the nodes that may stand in, which are neither slow nor drained.
- **Fix:** It is told of those nodes too, and takes a displaced member from among them.
- **Test:** `HealingTest.aNamedMemberGetsItsPlaceBackThoughItIsDrained`.
- **Cost:** None.
