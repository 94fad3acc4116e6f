# breakcli2-night-weighs-no-arcs

**Found by** a tester (a model).

**How it showed.** In a local check of 14 models with 800,000 arcs each, 4 or 5 failed with a full heap. Each passes alone.

**Cause.** `LocalChecks` weighed a model by its places, transitions and instances, and so let about six in at once.

**Fix.** The weight also has invariants, properties, and all that the reader has charged to the job's budget: arcs, signals, guards and terms, also those of formula files.
The 150 bytes for each are an estimate. A model that meets a full heap is still not tried again alone.

**Test.** `LongNightTest.modelsWithManyArcsAreNotAllHeldAtOnce`, seen to fail before. A first form, with equal models and a larger heap, passed without the fix.

**Cost.** Fewer very large models are checked side by side in a small heap.

**A lead.** In a heap of 192 MB the test's first model passed and the second filled the heap. Perhaps the first is still held while its result is stored. 256 MB were enough.
