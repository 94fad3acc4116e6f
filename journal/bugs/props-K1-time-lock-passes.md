# A time lock passed when memory was short

Case `props-K1-time-lock-passes`. It was known before, and a tester that is a model made it real.

**How it showed.** A time lock 3,001 steps deep gave exit 1 with `--memory 1g`, and exit 0 with a warning with 64m.

**Cause.** The backward pass was given up, the sample walked only 2,000 moves among eight buttons, and a property that was left out counted as no finding.

**Fix.** A complete result has `undecided`, and every report, exit code, comparison and the page treat it as no pass. Before that, the sample also makes one long walk
that prefers the line's own steps, which is what finds this case's lock. Then a further task asks again, as a claim: there a lack of memory brings more nodes, or a last chance for composition.
`allow time_lock_undecided` accepts the doubt. The status stays `complete`, since only that carries counts.

**Tests.** `UndecidedReportsTest`, `TimeLocksTest`, `OpenFaultsTest`, and `WebPageTest.whatIsUndecidedIsNotShownAsOk`. They name the new field, so they do not compile without the fix. `TimeLocksTest`'s fake engine now also fails the further task for lack of memory; its assertions stay.

**Cost.** Where memory is short, the task is counted a second time, under `--no-reuse` mostly in vain. Job records have version 4. No stored outcome had to be retired: the reuse store never took an outcome
with unknown time locks, and samples were never stored. Results that earlier releases put in the catalog stay as they were, with the warning alone.

**Later.** The results of earlier releases are now read as undecided: see [released-passes](released-passes.md).
