# A second copy of a merged submission ran a cancelled job again

Found by a fixer that is a model, as a part of [a known issue](breakcat-merge-reopens-final-result.md). It has no case.

- **How it showed:** Two submissions of one check were merged, and the job was then cancelled. Each further copy that held either of them open ran it again. So did a copy that only lagged behind its own submission's ending.
- **Cause:** The catalog remembered one submission for each id, and took any other for one that nobody had ended.
- **Fix:** `MergedSubmissions` stores those that an id has stood for, until the job expires. Only one that is new to the catalog opens a job again.
- **Tests:** `LeftoverImporterTest.aSubmissionThatWasMergedAlreadyDoesNotOpenAnEndedJobAgain` and the next, which failed before.
- **Cost:** A new kind of key, `merged-submission/`.

**The first merge of an open submission still runs a cancelled job, and no rule can avoid that.** One client was told that the id is cancelled for good, and another that it will get its answer. Both send the same request.
Ids of their own would part them, but a command must know the id before any reply, to name or cancel a job whose reply is lost. And its retry to a second catalog is the same request, byte for byte.
