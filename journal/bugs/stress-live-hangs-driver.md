# A failing `live` hung the job's thread for ever

Case `stress-live-hangs-driver`. Found by the tester `stress`, a model.

- **Showed:** With 36 sensors the job ignored its time limit and `cancel`, and later jobs on that node never ran.
- **Cause:** `Interpreter.canFire` listed every step to show that none has the transition, and nothing could interrupt a step of `JobDriver`.
- **Fix:** Every feasible set that can be built from a start grows into a step. So `CauseSearch` only looks for a chain of drivers back to a start. The steps of a job run
  inside an `Interruption`, which the interpreter polls.
- **Test:** `CauseSearchTest`, which also holds it to the listed edges of random models, and `ExtremeModelsTest`.
- **Cost:** None known. Events joined by `and` among rivals can still make the search exponential; it can then be interrupted.
