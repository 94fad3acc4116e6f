# Another owner's search cost a job its kept graph

Case `clients3-others-search-unkeeps-graph`. Found by a tester, which is a model.

- **How it showed:** A `--keep-graph` job that reused a composed configuration ended with `graph_missing` if someone checked that configuration with `--method explore` meanwhile.
- **Cause:** That a composition had kept the states was a flag in the entry of the markings, which every later task replaces. And the retries repeated only the graphs that were missing when their answers came.
- **Fix:** The fact has a key of its own, which no search writes. A job whose graph is missing at its end asks again for each reused task whose graph has gone, and after a fault of the store also for each computed one.
- **Test:** `GraphReuseTest.aComposedGraphStaysKeptWhenAnotherCheckSearchesItsTask`, `ClusterRunnerTest.aGraphThatLeavesTheStoreBeforeItsJobEndsIsAskedForAgain`
- **Cost:** One more empty entry for each kept composition. A `--keep-graph` job whose graph is larger than the store computes its evicted reused tasks once more.
- **Left:** A graph that the job computed itself, and that is evicted before the job ends, is not computed again, since the store then lacks the room.
