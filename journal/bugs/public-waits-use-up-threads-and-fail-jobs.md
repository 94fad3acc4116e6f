# Waits used up the threads, and jobs failed

Case `public-waits-use-up-threads-and-fail-jobs`. Found by a tester, which was a model.

- **How it showed:** With room for 2,048 threads, 2,298 waits made small jobs fail as "out of memory".
- **Cause:** Each request had a thread of the system.
- **Fix:** Requests run on virtual threads. Those were given up once because they are not preempted, so they now have 12 more carriers than there are cores, which the system does preempt.
- **Test:** `SlowClientsTest.waitsHoldNoThreadsAndEndWhenTheirClientsGo`.
- **Cost:** Not timed.
- **What failed, or is left:** The first try kept a small `QueuedThreadPool` with an executor of virtual threads. The case passed, but on a port with TLS Jetty runs each connection's first request on the pool itself, so seven waits silenced the member. The test found that. All of Jetty now runs on a `VirtualThreadPool`.
