# A local check dropped a model, and never read it again

Found by a tester, a model, on the day that [all work began to take turns](../all-work-takes-turns.md). It was in no release.

- **How it showed:** a line that is decided in 30 s stood at 342 of 522 verdicts for ever, when three large hopeless revisions followed it in a small heap. Results come in order, so the check printed nothing.
- **Cause:** `OpenModels` made a model give way only to an untried one. So the last to be read kept the heap. And it took any model that had once been set aside, even a light one, or one that was gaining verdicts again.
- **Fix:** a seat knows how stale its model is now, and a displaced model remembers how stale it was. A staler model gives way to it, so the turns grow. The largest goes first, and none goes unless that can make room.
- **Tests:** `OpenModelsTest.aModelThatHasGivenWayComesBackAfterTheUntriedOnesOnceAnotherIsStaler` and `noModelGivesWayThatGainsAgainOrWouldMakeNoRoom`. They replace a test that asserted the defect.
- **Cost:** hopeless models that do not fit together are read again for each turn.
