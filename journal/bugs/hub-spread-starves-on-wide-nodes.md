# A `--spread` task starved beside a backlog on nodes with many threads

Lead `spread-starves-on-wide-nodes`, of the tester `hub`, which is a model.

- **It showed:** On three nodes of 24 threads, a spread job of two states did not start while another owner had a backlog. The simulation shows it with 24 and 64 threads, and not with 8.
- **Cause:** A node takes spread runs up to three beyond its cores, and each ordinary task counted as one. The allocator starts short tasks on an eighth more than the cores, or even more, which is three from 24 threads on. Only spread runs give turns to one that waits.
- **Fix:** Ordinary tasks count for at most the node's cores.
- **Test:** `StarvationTest.aSpreadTaskStartsOnWideNodesBesideABacklogOfShortTasks`.
