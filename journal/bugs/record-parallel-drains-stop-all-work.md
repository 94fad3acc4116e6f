# record-parallel-drains-stop-all-work: drains that came together all succeeded

- **Found by:** a tester, a model.
- **How it showed:** Three requests at once drained all three nodes, and no job ran again.
- **Cause:** The leader counted a node as drained only once the node itself said so.
- **Fix:** It does so when it agrees to the request.
- **Test:** `DrainTest.theLastNodeIsNotDrainedThoughTheOthersHaveYetToHearOfTheirDrains`.
- **Cost:** A request that fails on its way to the node has drained it for the present leader. Its repetition goes on from there.
