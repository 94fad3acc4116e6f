# A lack of threads, on a real node

A reviewer, a model, saw that `ThreadShortageTest` asked less than the four tests that it had replaced: it ran only a local check, with brief refusals.
Now a node's process gets no thread for ten seconds just after a submission, and then only every twelfth. The job must end with its count and verdict,
and its files must go, with a folder that became unneeded during the shortage. One replaced test simulated a whole minute; no test waits that long.

A first version gave the node a heap of 256 MB, and a model of 3,375,000 states. That node stopped with a full heap.
