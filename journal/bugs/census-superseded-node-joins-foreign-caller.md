# A recovered catalog had no leader, since a member had joined another caller

Found by a fixer that is a model, in two runs of `safe-new-secret-recover-keeps-worst-copy` that ended with "the catalog has no leader".

- **Cause:** A member set its copy aside for the new generation, and was then called by a node whose copy counted as foreign. It checked that someone wanted it back, which the recovery's source did,
  and joined the caller. With that roster it was foreign itself. A loop in one process showed this state in 9 of 12 recoveries.
- **Fix:** Only a copy of the caller's generation can recall it.
- **Test:** `CensusTest.aNodeThatARecoveryHasSupersededJoinsNoCallerOfAnEarlierGeneration`.
