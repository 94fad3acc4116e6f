# One owner's heavy models held up another's

Found by a tester that is a model, who tried the room for large models. It was a regression of that room.

- **How it showed:** on one node with `--memory 500m`, Ada had two lines of 70 stations open. Bob's small net with 130 kB of comments was still `preparing` after 40 s, with a time limit of 5 s. It ended once one of Ada's was cancelled.
- **Cause:** models are let in before they are weighed, so Ada's passed both halves of the room, and nothing was left for an owner without a seat.
- **Fix:** each owner's weight counts up to the room at most (`ModelRoom`). The node and the leader share that rule. `OpenModels` of a local check stays apart: it has one owner, so it shares only one comparison with them.
- **Test:** `LargeModelsTest.norForModelsThatOutweighTheHeap`.
- **Limit:** two owners who each fill the room still keep a third out.
