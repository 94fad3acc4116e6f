# Parallel requests for `sources` filled the leader's heap

`clients-sources-fill-heap`. Found by the tester of the clients, which is a model. They got 500, and the catalog lost its leader.

- **Cause:** Any number of requests unpacked all files, and each built its reply three times over.
- **Fix:** The reply is streamed. `ReplyRoom` limits the bytes that replies of one kind hold until they are sent. Results, updates, lists and the command line's sources had the same fault, and have rooms too.
- **Test:** `RepliesTest.fewModelsAreFetchedAtOnceHoweverManyAreAskedFor`, `clientsThatDoNotReadHoldOnlySoManyLargeResultsAndKeepNoSmallOneOut`.
- **Cost:** A member fetches the files of two models at a time, or four for the command line. Past a room, requests get 503.
- **Left:** a result is charged only once it has come from the leader, since its size is not known before.
