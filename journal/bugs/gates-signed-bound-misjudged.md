# A bound on a signed variable was misjudged both ways

Found by a tester that is a model.

- **How it showed:** `N <= 5` to `N <= 9` passed, and an unchanged invariant was stopped once `N` took another value.
- **Cause:** The comparison was resolved to an `or` of the values that occur.
- **Fix:** Requirements are resolved in a `ControllerOutline`, in which each output and variable is one name. See [the design](../the-gate-and-the-grown-language.md). Two models are the same only if their outlines are too.
- **Test:** `SeededEditsTest`.
