# A proxy's 502 or 504 ended the command

`clients-no-failover-on-502`. Found by the tester of the clients, which is a model. The healthy members were never tried.

- **Cause:** Only 503 passed over a member.
- **Fix:** 502 and 504 count as a member that is not reached, also in the probe for signs of life.
- **Test:** `ClusterClientTest.passesOverAMemberThatItsProxyDoesNotReach`.
- **Cost:** None.
