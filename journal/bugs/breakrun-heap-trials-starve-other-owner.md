# One owner's heap trials starved another owner's job

Case `breakrun-heap-trials-starve-other-owner`, found by a tester, a model. It was a regression of the second fix of `breakcat2-innocent-job-fails-for-others-heap`.

- **How it showed:** Beside 24 jobs of another owner that did not fit the heap, a search of a few seconds failed at its time limit.
- **Cause:** Each trial had a bound, but their sum had none, and each drove all other jobs from its node. Trials went by the age of their jobs, whoever owned them. Clearing a node also dropped the overdue job that had just been seated there to end.
- **Fix:** A trial begins at once only if no other owner wants its nodes. Otherwise those keep them between any two trials, for two minutes or twice the trial's time. They keep them for an hour if they have a time limit, or work that cannot resume. Owners take turns at trials. A job on trial keeps to its nodes. Overdue jobs stay.
  A suspect may be sound, so while all its owner's trials are put off, it is tried beside the others after 4, 8, 16 minutes and so on.
- **Tests:** `HeapTrialsTest`. Both cases pass on a real node.
- **Cost:** On a node that is never idle, each job that fits nowhere fails two minutes after the last, or an hour.
- **Limits:** A job that arrives during a trial waits for its end. A long search still pauses for trials, and a composition of over an hour starts again. Without that, a suspect on a busy node would never end. `aLongSearchDoesNotPauseForAnotherOwnersTrial` is expected to fail.
- **Guessed wrongly:** The first test had a node so small that the large jobs queued for cores. It measured the sharing of cores, not the trials.
