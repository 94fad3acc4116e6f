# The probe called a member ready that had not caught up

Case `tops-probe-ready-before-caught-up`, found by a tester that is a model.

- **How it showed:** A rollout went on past a member that could not sync its log, and the catalog lost its majority.
- **Cause:** The probe asked only whether the port was open.
- **Fix:** `GET /ready` gives 204 while the member has caught up and follows a leader, and else 503. The manifest probes it. To open the port late was rejected: a stalled catalog could then not tell clients why.
- **Test:** `ApiServerTest.aProbeNeedsNoSecretAndLearnsOnlyWhetherTheMemberIsReady`, and `MemberNodesTest.aMemberThatCannotOpenItsCopyIsDownThoughItsNodeWorks`.
- **Cost:** That one path needs neither the secret nor TLS, since a probe has no secret. It shows one bit.
