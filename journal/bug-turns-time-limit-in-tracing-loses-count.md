# A time limit during the search for a trace loses the count

Case `turns-time-limit-in-tracing-loses-count`. Found by the tester `turns`, which is a model. 22f48e5 does not have it.

**Open.** It came with the fix of `stress-K9`. The search for a path now goes on from disk, and a task gives its outcome only after that. It knows nothing of its job's limit, so the driver cancels it and drops the count.
To try: let a task that is withdrawn from while it traces hand over its outcome without the missing paths.

It has no test of its own yet. The test in `TracingMemoryTest` that is expected to fail shows the same loss in a composition.
