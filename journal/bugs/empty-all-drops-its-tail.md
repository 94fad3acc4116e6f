# An empty `all` took the rest of its formula with it

Found by a reviewer that is a model.

- **How it showed:** `all k in 2..N : a[k] and b` passed with N = 1, whatever `b` was. So did `any ... or b` in a guard, the other way round.
- **Cause:** the body of a quantifier reaches to the end of the formula, as the manual says. Both readings agree until the range is empty, so nobody notices.
- **Fix:** the warning `no_effect`, which can be denied, names a last part that reads none of the loop's variables, once the loop is empty anywhere. The meaning stays, since valid models rest on it. A part that comes before the last one that reads the variable is plainly inside.
  A tester, who is a model, showed that my first rule missed a second loop and `not in MODE` as that part. `implies` gets no warning, since its two readings differ for any range, and the one inside is the usual one.
- **Test:** `SlipsTest.aPartOfAFormulaThatAnEmptyLoopTakesWithItIsNamed`.
