# A switch satisfied `fair_path_exists` for a local property

Case `answers-switch-hides-no-fair-path`. Found by a tester, which is a model.

- **How it showed:** A local `AF done` held though nothing marks `done`, with exit 0.
- **Cause:** The built-in property asked for a path in the whole graph, which local properties do not see. Likewise it took idle switching for a path, which `leads to` does not count.
- **Fix:** It asks for each kind of path that the model's properties count: see [fair-paths-in-each-scope](../fair-paths-in-each-scope.md).
- **Test:** `FairPathsTest.aSwitchIsNoPathForALocalProperty`. `switchingInNoTimeIsNoPathForAResponse`, `anUrgentSwitchEndsAWaitButIsNoPathForALocalFormula`.
- **Cost:** One more search in tasks that have both a local property under fairness and a `rare` line whose harmlessness the structure does not prove.
- **What failed, or was guessed wrongly:** The first fix kept the old shortcut for `rare` lines on `anytime` transitions. The oracle's seed 326 showed that it is wrong beside an urgent switch.
