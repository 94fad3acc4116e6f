# A job that was cancelled or had failed lost all that it had shown

Cases `gates-N41-cancel-loses-shown-passes` and `record-two-kills-fail-limited-job`. Found by the testers `gates` and `record`, both models. The project knew of the first, and of the gap in the progress after a change of leader.

- **Showed:** A cancel erased 40 failures. Two killed nodes made a job with a time limit fail without its finding.
- **Cause:** Such results had no place for verdicts, and the leader, which writes some of them, cannot read rulings without the model. It also gave up an overdue job 1.5 s into a wait of 30 s.
- **Fix:** A driver reports each finding in words too, and the leader keeps the progress's verdicts in a note. `JobLedger.end` adds both to any result without a verdict on each requirement, and `LocalJob` does so
  for a local check, also after a full heap. A new leader shows the note at once. An overdue job that has shown verdicts waits up to 90 s for one more driver, unless a node is known to have broken down under it.
- **Test:** `ShownVerdictsTest.aCancelledJobKeeps…`, `.aNewLeaderShows…` and `.aJobThatHasShownVerdictsGetsOneMoreDriver…`; `DecidingDriverTest.aCancelledJobKeepsWhatItHasShown`.
- **Cost:** One more small write for each change of a job's verdicts. Traces count twice against a job's 2 MiB. The messages between leader and workers change.

Two smaller gaps went with it. The verdicts' notes now have a version of their own, so only an upgrade that mends a rule drops them (`ShownVerdictsTest.verdictsOutlast…`).
And the leader notes a job's cost whenever that has grown by 30 s and a tenth, so that no more is forgotten when its driver is lost too (`JobAccountingTest.theCostOutlastsAPowerCut`).
At first each such note was a write of its own, which made a simulated heavy night miss its bound (164.6 s for 163.9). With one write for all jobs every 10 s, another night missed it (124.7 for 124.0).
So the costs now go with the write that the ledger's clock makes every 5 s in any case. Those nights have little margin, and each write draws from their seed, so the misses may have been chance.
