# `catalog recover` gave up on a copy that was slow to start

A lead of a tester, shown by a fixer; both are models.

- **How it showed:** If the recovered copy took over 20 s to be checked and get its spare, the command said that the catalog has no leader. A rerun in that time started all over.
- **Cause:** The wait for a leader began before that start. The copying before it had a fixed limit too, of 2 minutes.
- **Fix:** The node replies once it has started. The command waits for as long as the node and its disk answer.
- **Test:** `RecoveryDiskTest.aRecoveryWaitsForACopyThatIsSlowToStart`. It was not shown with a large catalog on real processes.
