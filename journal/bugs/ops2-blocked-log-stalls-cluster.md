# A leader whose log was not read stalled the cluster

Case `ops2-blocked-log-stalls-cluster`. Found by a tester, which is a model.

- **How it showed:** Once the pipe of the leader's log was full, the other two members answered 503 without end.
- **Cause:** The leader's event loop wrote to standard error itself, while other threads kept its lead alive.
- **Fix:** `LogSpool` passes a node's log on by a thread of its own. It holds 1 MiB, and marks where it has left lines out.
- **Test:** `LogSpoolTest`
- **What failed:** At first virtual threads waited for their lines too. Without room for a further thread, such a wait never ended, and held the logger (`breakfaults2-thread-shortage-freezes-leader`).
- **Cost:** Lines beyond that MiB are lost, and so are those that wait at a halt. After `TERM` the node gives them 4 s (`newuser-exit-drops-spooled-log`).
- **Rejected:** A logging library with an asynchronous appender. Every command would pay for its start, and the last words of `HeapWatch` and `ThreadFailures`, which bypass the logger, would still block.
