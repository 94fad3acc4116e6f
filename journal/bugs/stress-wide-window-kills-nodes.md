# A failing time property beside a long window filled the heap of node after node

Case `stress-wide-window-kills-nodes`. Found by the tester `stress`, a model.

- **Showed:** A model of three states with a timer of eight hours in milliseconds ended nodes, and the catalog lost its leader.
- **Cause:** `TraceBuilder` listed all edges of a state, one for each moment of the wait.
- **Fix:** `EdgeSearch` looks at batches of at most 1,024 edges or 4 MiB. If there are more, the bounds of windows come first, and then ever closer moments. A loop
  remembers digests of its states, not the states.
- **Test:** `ExtremeModelsTest.aFailingPropertyHasItsTrace`, with waits near 1e9, and one that needs a single moment in the middle of a wait.
- **Cost:** A trace through a state with over 1,024 edges may differ from before. If only one moment in the middle of a long wait will do, exploration still looks at
  each moment, in bounded memory, and can be cancelled.
- **Tried on the way:** Finding that edge on the owners' sets would need a backward pass for each move, so it was dropped.
