# A place called `deadlock` was ignored

Case `front-place-named-deadlock-ignored`. Found by a tester, which is a model.

- **How it showed:** `AG not deadlock` held in a module that marks that place.
- **Cause:** The word was always the operator.
- **Fix:** Where it could also be a place, an output or a step, it is refused. In double quotes it is the name.
- **Test:** `PropertyNamesTest.aNameThatIsAlsoTheOperatorDeadlockNeedsQuotes`. `QueryCommandTest.aNetsPlaceCalledDeadlockNeedsQuotes`.
- **Cost:** Such a module cannot use the operator until it renames.
