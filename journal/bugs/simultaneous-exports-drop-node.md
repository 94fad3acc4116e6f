# Simultaneous exports of one graph dropped a helping node

A lead of a tester, which is a model. It has no case.

- **How it showed:** One of three exports went on without a node, and named a `NullPointerException`. The files were right.
- **Cause:** A node forgets a stretch when it gives away the last bytes, though another export may be waiting for the same stretch.
- **Fix:** That export is told to ask again, and the node makes the same bytes anew.
- **Test:** `SharedStretchesTest.exportsThatAskForAStretchTogetherAllGetIt`
- **Cost:** None.
