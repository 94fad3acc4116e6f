# `cluster form` did nothing for a running node

Case `operator-late-form-does-nothing`. Found by a tester, which is a model: run as the log advised, it exited 0 and the cluster never started.

**Cause.** A node looks for its copy only when it starts, and `form` ignored the folder's lock.

**Fix.** `form` takes the lock, and says to stop the node. The log line and the manual say so too.

**Test.** `LocalClusterTest.theFolderOfARunningNodeIsNotFormed`.

**Cost.** None.
