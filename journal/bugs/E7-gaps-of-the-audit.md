# E7: the audit leaves out much of today's product

Case `E7`. Found by a model that read the history. Mostly still so.

- **How it showed:** The audit does not judge `catalog replace`, `catalog recover`, retention or upgrades. No power was cut since 967f0c8.
- **Cause:** It is older than properties, kept graphs and stretches, and was not extended.
- **Fix:** Only its replay of the traces of properties was mended, after [a run of 150 faults](../long-runs.md).
- **Tests:** `AuditTest`. Other tests cover some of the gaps: `ChangingMembersTortureTest` for changes of members, recoveries and simulated power cuts, `MembersRetentionTest` for retention, and `ReleasedCatalogsTest` for upgrades.
- **Left:** The audit's gaps, which `docs/testing.md` lists. No real power was cut, since no separate machines were to be had.
