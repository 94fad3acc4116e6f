# A proxy's 500 or 408 ended the command

A lead from the tester `strain`, which is a model.

- **It showed:** "HTTP status 500", although other members were up.
- **Cause:** Only 502 and 504 counted as a failure to reach the member.
- **Fix:** 408 and every 5xx lead to the next member. A member's own 500, known by its message, still ends the command at once.
- **Test:** `ClusterClientTest.passesOverAMemberThatItsProxyDoesNotReach`, with a stand-in proxy; not tried with separate processes.
- **Cost:** If every proxy fails so, the command ends only when its patience does.
