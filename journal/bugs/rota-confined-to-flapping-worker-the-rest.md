# A job stayed on two nodes that crashed in turn (KH5)

- **Found by** a tester (a model) of an earlier release. It was a known issue.
- **Showed as** a job that never ended, while three healthy members were idle.
- **Cause.** Losses on two machines look like work that ends its nodes, which is kept from the members as long as any worker is up.
  Also, each loss of the idle node excused the loss of the busy one, so that no count ever grew. A first fix missed this.
- **Fix.** A node that was lost three times under the work, without a breakdown, is left out if others will do. A member stands in once,
  if it is not the leader and the catalog would outlive its loss.
- **Test.** `OrdinaryFaultsTest.aTaskDoesWithoutTwoWorkersThatKeepCrashingInTurn`, which was an expected failure.
  On five processes a job ended with the right count while two workers were killed in turn. But so it did before the fix, so only the simulation shows the bug.
- **Cost.** Work that ends its nodes without a sign may now end each following member once. A catalog that can spare no member still lends none.
