# `HEAD /ready` always said ready

Found by a tester that is a model. It was never released.

- **How it showed:** a member without a leader answered GET with 503, and HEAD with 200.
- **Cause:** Javalin answers a HEAD without a route of its own with 200.
- **Fix:** it has that route.
- **Test:** `ApiServerTest.aProbeNeedsNoSecretAndLearnsOnlyWhetherTheMemberIsReady`.
