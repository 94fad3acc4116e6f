# A condition that names many stations was never decided

Found by testers, which were models, as `daily-invariant-over-all-stations-stays-open`, `daily-guarded-changeover-stays-open` and `open-keep-all-needs-whole-line`. A model mended it.

- **How it showed:** `invariant : all k : ...`, `keep_all_loses_nothing` and `deny not_kept` stayed open on fifteen unconnected machines. The same claim, written once for each machine, passed in 2 s.
- **Cause:** each was one duty, whose first proof had every station that it reads.
- **Fix:** `Clauses` cuts a condition by the distributive law, and begins each clause's proof at its conclusion. If that fails, each station of the clause gets a try, so the order of the operands does not matter. `SumShares` cuts `sum <= k` into the same claim about each k + 1 stations.
- **Tests:** three cases of `OpenVerdictsTest`, and `ClausesTest`.
- **Cost:** `proved_by` now names the proof of the last clause. A false claim climbs more small slices before the whole line.
