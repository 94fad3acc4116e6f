# Results of earlier releases still passed

Left open by the fixes of `props-K1-time-lock-passes`, `props-K2-zero-time-cycle-sampled` and `clients-query-job-shows-green`, which testers that are models found.

- **It showed:** After an upgrade, a stored result with the warning `time_lock_undecided` exited 0, and a stored query looked like a check.
- **Cause:** Every client goes by `undecided`, which those releases did not write.
- **Fix:** The ledger adds it to results and list entries of record version 3 as it reads them, so all clients agree, earlier commands too. It does the same for a pass of `deny zero_time_cycle`,
  which rested on a sample and ignored `anytime` steps. A model may have its own property `query`, so the job's sources decide what is a query. Rewriting the catalog at the start was
  rejected: a leader would read every result before it serves.
- **Test:** `ReleasedPassesTest`; its first two checks failed before. Catalogs that 4f94e73 and 22f48e5 wrote were also opened by a running node, and read with `status`, `result`, JUnit and those releases' commands.
- **Cost:** Each lead reads an old result once more when it is first listed, at most 4 MiB and one result for a reply. A right pass of `deny zero_time_cycle` is undecided too, since the result cannot tell.
  Passes that rest on a wrong import, a misread net or an old comparison cannot be told from the result, and stay.
