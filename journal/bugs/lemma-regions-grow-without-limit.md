# The regions of lemmas grew without limit

Found by a tester that is a model, in a comparison on random lines. It came from this round's fix for the order of instances, and was in no release.

- **How it showed:** The waits of four machines behind an arbiter took 13 s before that fix, and were ended after four minutes with it.
- **Cause:** A region spelled out each unsure value over all observables: up to 8,580 tests where it had had 2. Each later cover translates the region for each mode, and no budget counts that.
- **Fix:** A region is exact only up to about 512 tests. In a larger one, a branch without sure values is one clause: some observable differs from what all its unsure values share.
  That still says both "room" and "not full". Building a region can now be interrupted.
- **Test:** `LemmaRegionsTest`. Its large region had 12,558 tests, and now has 30 at most.
- **Cost:** The model takes 28 processor seconds, against 26 with the short tree of the release, in single runs on a loaded machine. With no exact regions at all it took 37.
  A large region can still depend on the order, if a cover lacks the observable that was asked first and no single other one stands for it. A verdict then stays open.
