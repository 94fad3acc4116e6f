# A model that never became a job had no comparison

No case. Found by a developer that is a model.

- **How it showed:** With `--against` and a cluster out of reach, the `failed` result had no `against`, which the manual promises.
- **Cause:** The command wrote that result itself, without a look at the old model. So did a local check whose comparison threw.
- **Fix:** Both add a comparison that vouches for nothing, as the cluster does for a job that it gives up.
- **Test:** `UnsentComparisonTest`, which was a known issue, now for `submit` and `check`.
