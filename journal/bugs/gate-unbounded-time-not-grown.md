# A time that loses its bound is nothing new

- **Case:** `gate-unbounded-time-not-grown`.
- **Found by:** A tester, which is a model.
- **Showed:** An endless retry under an old `fair` line took a value from 2 to none, without a remark.
- **Cause:** Only values that both results had were compared.
- **Fix:** A value that goes is a growth, unless the property has changed.
- **Test:** `ObligationsTest.aValueThatLosesItsBoundHasGrown`.
- **Cost:** Such an entry of `grown` has no `to`.
