# `cluster down` exits 0 and leaves nodes running

Case `auger-down-misses-running-nodes`, found by a tester that is a model. 22f48e5 has it. **Still open: no fix was tried, for lack of time.**

- **How it shows:** The cluster's folder is renamed while it runs, or `REACHLINE_JAVA_OPTIONS` has 3,000 characters. `cluster ps` says `down`, and `cluster down` stops nothing.
- **Cause:** `Processes.find` looks for the folder's present path in the command line, of which Java reads only 4,096 bytes.
- **Test:** `ProcessesTest.aNodeWithLongOptionsIsFound`, expected to fail. The renamed folder has none.
