# A wide timed broadcast kept a node busy after its job had ended

Case `stress-broadcast-outlives-job`. Found by the tester `stress`, a model.

- **Showed:** 3,000 timed receivers of one event used two cores and 1 GB outside `--memory` for minutes after the time limit.
- **Cause:** `StepRelation` started again for each receiver, with a guard one interval longer, and each guard became an effect that no account knew of. A worker saw
  `Stop` only between two markings.
- **Fix:** A bound with only one side in the set stays out of the guard, and needs no new start. The model now takes 3 s, and 30,000 receivers take 10 s. Effects are
  charged by their size. A stop, a cancel or the order to leave interrupts an `Actor`, and the step rules poll that.
- **Test:** `ExtremeTasksTest.aCancelEndsAWorkerInTheMiddleOfOneMarking` and `ExtremeModelsTest`. The tests of the set engine also passed with `MOST_CASES` at 0, which sends every
  divided guard this way.
- **Cost:** One poll for each 16 steps that are listed.
- **Tried on the way:** Short guards alone ended the memory, but the restarts still took over 20 s.
