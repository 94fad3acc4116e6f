# An ordinary fault cost a job its kept graph

A lead of a tester, which is a model.

- **How it showed:** On three nodes that were paused or killed in turn, 21 of 146 jobs with `--keep-graph` said `graph_missing`.
- **Cause:** The store passes over a silent node for 10 s, and a node that has just started knows no others. A write or read then fails at once. A job took that for a lack of room, and did not try again.
- **Fix:** If the task's node or the driver has seen the store's nodes fall silent or change within a minute, the driver looks for the graph, and asks for the task again after a pause, up to four times. The model's manifest is tried again likewise. The first answer stands meanwhile.
- **Test:** `ClusterRunnerTest.aGraphThatAFaultHasCostIsAskedForAgainButNotForEver`. Under the same faults, none of 158 jobs now lacked its graph.
- **Cost:** Such a job takes at least 12 s longer, and may repeat its search. So does one whose graph has no room, within a minute of a fault or of the cluster's start.
- **What failed or was set aside:** Writes that wait would save the second search, but would hold threads that all searches share. To repeat without a sign of a fault would multiply the time of every graph that is too large. A graph is still lost if faults outlast all tries, or if properties are judged for over a minute after the fault.
