# A failing `leads to` broke its own link

Case `stress-trace-lookup-too-large`. Found by the tester `stress`, a model.

- **Showed:** On two nodes, each attempt ended with a message of 74 MB that was too large.
- **Cause:** The targets of all 60,001 edges of a state went into one look-up.
- **Fix:** `EdgeSearch` bounds a batch by its bytes too (`State.mostAtOnce`). So are the states of a path that an owner answers with, and the edges that walks hold.
- **Test:** `ExtremeTasksTest.theEdgesOfALongWaitAreLookedUpInSmallMessages`.
- **Cost:** None known.
