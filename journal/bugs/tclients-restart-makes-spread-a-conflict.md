# A node that was being stopped made a spread a conflict, and held its search up

Case `tclients-restart-makes-spread-a-conflict`, found by a tester that is a model. The second half was a lead of a reviewer, also a model.

- **How it showed:** During `TERM`, a spread of all nodes got the final 409. A search that had such a spread stood still until the node was gone.
- **Cause:** The check counted a leaving node neither as up nor as lost. `SpreadPlacement` counted it among the nodes to wait for, and never offered it.
- **Fix:** It counts as one that may come back, so the reply is 429. The search goes on without it, as after a loss.
- **Test:** `DrainTest.aSearchOnAllNodesGoesOnWithoutOneThatIsBeingStoppedAndAnotherSuchJobMayBeSentAgain`.
- **Cost:** None.
