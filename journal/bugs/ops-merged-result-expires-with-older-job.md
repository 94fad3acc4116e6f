# A merged result expired with an older job of its id

Case `ops-merged-result-expires-with-older-job`. Found by a tester, which is a model.

**How it showed.** With a retention of 45 s, a result was 404 after 20 s.

**Cause.** A job expired by its own ending alone.

**Fix.** It expires by its youngest ending (`Expiries`). That time is stored under the existing key `placed-end/`.

**Test.** `LeftoverImporterTest.aJobExpiresByItsNewestEnding`, and `MergeHistoryTest`.

**Cost.** The older ending stays longer.

**Wrong guess.** The first fix let an old complete result that displaces a young cancellation take both with it. Three seeded histories missed that. Reading found it, and it has a test of its own.
