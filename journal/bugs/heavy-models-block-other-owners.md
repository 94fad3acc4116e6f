# Open: one owner's heavy models hold up another's

Found by a tester that is a model, who tried the room for large models.

- **How it showed:** on one node with `--memory 500m`, Ada had two lines of 70 stations open. Bob's small net with 130 kB of comments was still `preparing` after 40 s, with a time limit of 5 s. It ended once one of Ada's was cancelled.
- **Cause:** by reading, Ada's weights passed both halves of the room, so nothing was left for an owner without a seat.
- **Fix:** none yet. Capping each owner's weight in `LargeModels.hasRoomFor` is the first thing to try. The change that caused it stays, since before it such a night stalled the whole node and its catalog.
- **Test:** `LargeModelsTest.norForModelsThatOutweighTheHeap`, marked as a known issue.
