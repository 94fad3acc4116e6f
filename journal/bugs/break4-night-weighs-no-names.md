# Models with long names filled the heap of a local night

Case `break4-night-weighs-no-names`, found by a tester that is a model.

- **How it showed:** 6 of 14 models with paths of 3,500 characters failed with `Java heap space`. Each passes alone.
- **Cause:** The weight by which models are let in is an estimate, and [for the second time](breakcli2-night-weighs-no-arcs.md) it missed something. A misjudgement was final.
- **Fix:** No further weight. A model whose check or comparison meets a full heap beside others is tried once more, alone, in what is left of its time limit.
  That includes the old model of `--against`: revisions that only wait for it do not keep it out.
- **Tests:** `SecondTryTest`, and `OpenModelsTest` for the order. A first test with a real heap was dropped: it passed without the fix in 256 MB.
  In 208 MB, where one such model only just fits, later models failed now and then even alone. A heap dump showed no earlier model that was still held.
- **Still open:** On a heavily loaded machine the case still showed in two of three runs, with 3 and 1 models lost. By hand, six runs of its night lost none, five of them cut short.
  The cause is not known. Perhaps the job that has just ended is still held when the next one starts.
  We tried to let go of the first job sooner. Under less load the case passed six times with that and four times without, so it was left out.
  Three later nights of ten such models, in 128 to 200 MB, lost none. A test in `SecondTryTest` is expected to fail: it shows the symptom, with a full heap that is only feigned.
- **Cost:** No other model is checked during a second try. One that does not fit even alone fails twice.
