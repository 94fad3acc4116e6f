# Abandoned waits silenced a member

Case `public-abandoned-waits-silence-member`. Found by a tester, which was a model.

- **How it showed:** 300 clients that gave up after 3 s and asked again used up all connections within 41 s.
- **Cause:** Jetty reads nothing while it handles a request, so nobody noticed that a client had gone.
- **Fix:** A wait looks at its connection twice a second, and then ends with the job's present state.
- **Test:** `SlowClientsTest`, also over TLS.
- **Cost:** A client that closes only its sending side gets its answer at once.
