# Copied folders of 0.6.0 or earlier started without their later jobs

A limit of 0.7.0 that a reviewer, which is a model, showed to be avoidable. The argument is in `../avoidable-losses.md`.

- **How it showed:** A restored backup of such a release served at once, and denied the later jobs.
- **Cause:** The check for copies applied only to a catalog that was noted as having served, which those releases never noted.
- **Fix:** It applies to any that holds writes.
- **Test:** `ReleasedCatalogsTest.oneThatWasCopiedWaitsForTheOperator`.
- **Cost:** Such a restore, or an upgrade on copied folders, needs `catalog recover`.
- **Left:** A data folder of 0.5.0 or earlier that was copied without its dates (`BirthmarksTest.norIfItWasCopiedWithoutThem`).

**Tests whose expectation changed.** Most members' folders being empty at such an upgrade now waits too, as the promises say. Three cases of `UnknownPastTest` relied on the start, and now recover first.
`OtherReleaseTest` now marks the copy that it plants, as the earlier release would have.
The case `ops-later-disk-ignored-after-new-secret` restores a backup of 0.3.0 without `catalog recover`, which is this bug, so its set-up now fails. A variant with that step passes.
