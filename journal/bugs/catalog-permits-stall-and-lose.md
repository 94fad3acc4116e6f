# Permits and growth stalled the catalog, and allowed two losses

- **Found by:** testers and the reviewer of 0.7.0, all models. N1, N2, N29 and N30 were known.
- **How it showed:**
  - `review-one-job-stalls-shielded-catalog`: three of five members took no job once the witnesses were lost with the other two.
  - `review-orderly-stop-needs-workers`: three named members did not start without the workers that had been appointed.
  - `catalog-overlapping-reboots-stall`, `catalog-shutdown-needs-every-member`: the promised start without one member did not come.
  - N1, N2: a start without one member denied jobs after images or a recovery.
- **Cause:** A permit made each write need a copy beyond a majority, and let a founding go on without a member. Growth made workers members unasked.
- **Fix:** [All three are deleted](../waiting-is-the-default.md). The two cases that demand a start without one member are **withdrawn, not fixed**. `catalog recover --nothing-restored` starts the catalog there, with its tokens.
- **Test:** `PowerCutTest`, `GrownCatalogTest` for the upgrade, `MemberPlanTest` and `HealingTortureTest`. The tests of permits went with them. The four that marked N1, N2 and N29 now pass in `PowerCutTest`.
  `HealingTortureTest` has the same faults, less the waits for a permit, and gives the command after the power cuts that have no image. Its cut near a replacement now stops a named member, and comes 6 to 7 s later instead of 6.5 to 8.5, since the removal comes first.
- **Cost:** The promises K1, K4 and K5.
