# A cut list ended like a whole reply

`front-cut-list-ends-cleanly`. Found by the tester `front`, which is a model. It took a client that sent `Connection: close`.

- **Cause:** Jetty sends such a client no chunks, so an orderly close is the end of the body.
- **Fix:** Streamed replies ask for chunks, which survive a tunnel, and a failed one resets the connection, which HTTP/1.0 sees too. Running out of memory or stack in mid-reply now takes the same way.
- **Test:** `RepliesTest.aListThatFailsHalfWayBreaksAlsoAConnectionThatIsToClose`.
- **Cost:** Small results and lists have no `Content-Length` any more.
