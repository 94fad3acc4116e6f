# An old model that filled the heap cost the revision its verdict

A lead of a tester, which is a model.

- **How it showed:** A revision of one instance, against an old model of 60,000, ended as `failed` on a node with a heap of 400 MB.
- **Cause:** A full heap counts as the driver's breakdown, so that another node is tried. After the last try the leader had only the cause, and not the revision's result.
- **Fix:** The driver sends that result with its breakdown, with a comparison that vouches for nothing. The leader uses it once it has no try left.
- **Test:** `LargeSubmissionTest.aRevisionKeepsItsVerdictThoughNoNodeHasRoomForTheOldModel`
- **Cost:** One more field in a message between nodes.
- **What failed or was set aside:** To end the job at the first full heap would be simpler, but other jobs may have filled it. Under a time limit both models are checked side by side, so the full heap can still strike the revision's own step.
