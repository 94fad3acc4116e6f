# A late merge set a shortened retention back

Case `ops-slow-member-undoes-retention`. Found by a tester, which is a model.

**How it showed.** All members restarted with 7 days, and the retention went back to 30.

**Cause.** Every merged copy lengthened the retention to its own.

**Fix.** The catalog counts how often its retention was shortened. A copy that counts fewer is from before that, and lengthens nothing.

**Test.** `LeftoverImporterTest.aCopyFromBeforeTheRetentionWasShortenedDoesNotUndoThat`.

**Cost.** One new key, `clock/shortenings`. Shortenings under earlier releases were not counted.

**Rejected.** Lengthening only for a copy that adds jobs. An old disk adds the very jobs that the shortening expired.
