# Merged jobs were listed as the newest

Case `ops-merged-jobs-listed-as-newest`. Found by a tester, which is a model.

**How it showed.** Jobs 1 to 6 were listed as 4, 3, 2, 6, 5, 1.

**Cause.** The list went by the order of arrival.

**Fix.** `JobOrder` places merged jobs by their dates. The catalog's own keep their order whatever the clock does.

**Test.** `LeftoverImporterTest.mergedJobsAreListedByTheirDatesAndTheCatalogsOwnAsTheyCame`.

**Cost.** Roughly 150 bytes more of the leader's heap for each job. A page's `next` is now a number of 16 digits.
