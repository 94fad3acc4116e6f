# core-link-cut-loses-trace

**Found by** the tester `core`, a model. A link was cut while the owners searched backwards for a path. The result was complete, without the trace.

**Cause.** `AfterCount.endsAt` took a silent node for the end of the owners' work, and left the path to the coordinator, whose memory was too small.

**Fix.** A lost node or link now ends the attempt, and the next one resumes, unless the coordinator could hold all states. Apart from that, the coordinator's last search
no longer needs that memory (`bugs/stress-K9.md`).

**Test.** `LostOwnerTest`, in the simulation. **Cost.** Such a fault costs the count since the last checkpoint.
