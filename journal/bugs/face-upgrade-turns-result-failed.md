# After the upgrade, `result` reports a complete result as failed

Case `face-upgrade-turns-result-failed`. Found by a tester that is a model. It came with the stricter reader.

- **How it showed:** A job of 22f48e5 had a deadlock, in a model that is now refused. `result` said `failed`, with no counts and no traces.
- **Cause:** The reports read the model again to tell the steps. Any failure there replaced the whole result.
- **Fix:** The report is written again without the model, with the cause in place of each table of steps. That also covers a cluster that is lost before the sources are fetched.
- **Test:** `OutputFilesTest.aResultWhoseModelCannotBeHadKeepsItsVerdictAndHoldsUpNoOther`. It replaces `aResultThatCannotBeToldHoldsUpNoOther`, which demanded the exit code 3.
- **Left:** The timeline of such a job is refused with 409 and the reader's message.

A recheck showed the 409 again. `MisreadJobsTest.aStoredFindingHasItsTimelineThoughItsModelIsNowRefused` is expected to fail. No fix was tried.
