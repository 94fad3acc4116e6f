# A growth hides behind a slower mode

- **Case:** `engineer-grown-misses-a-mode`.
- **Found by:** A tester, which is a model.
- **Showed:** A time grew from 3 to 9 in one mode beside 10 in another, and `grown` was empty.
- **Cause:** The values of all configurations were merged by name.
- **Fix:** Values are compared in their own configuration.
- **Test:** `ObligationsTest.aValueGrowsInItsOwnConfiguration`.
- **Cost:** An entry of `grown` gains `configuration`, and a name may come several times.
