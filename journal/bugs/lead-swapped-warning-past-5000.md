# `--new-only` missed a swapped denied warning past 5,000 subjects

`lead-swapped-warning-past-5000`. A lead from a tester, which is a model. It is real: the test failed before the fix.

- **Cause:** The subjects past the limit became one, "and N more", which is equal whenever their number is.
- **Fix:** That subject also has a digest of those that it stands for, in any order.
- **Test:** `ComparisonTest.aDeniedWarningThatTakesThePlaceOfAnotherIsNewAlsoAmongThousands`.
- **Cost:** Past the limit, any change among those subjects is called new, also a removal. That was already so whenever their number changed.
