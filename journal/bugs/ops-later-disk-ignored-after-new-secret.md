# A later disk was ignored in silence after a change of secret

Case `ops-later-disk-ignored-after-new-secret`. Found by a tester, which is a model.

**How it showed.** Five results were 404, and neither a log nor `status` named the copy. A disk from before a new secret and an empty start met the same fate.

**Cause.** Only a common certificate made a copy the catalog's own, and no other copy was told of.

**Fix.** Every copy is offered. One that its label does not vouch for is merged if it shares a job's record with the catalog. Otherwise `status` lists it with the command `catalog accept`. See `../whose-copy.md`.

**Test.** `LeftoverImporterTest.onlyARecordInCommonShowsThatACopyIsOfThisCatalog`, `ForeignCopyTest.itIsListedAndMergedOnlyOnceTheOperatorAcceptsIt`.

**Cost.** A new state `foreign` in `GET /status`, which the command of 0.5.0 cannot read while such a copy is listed.
