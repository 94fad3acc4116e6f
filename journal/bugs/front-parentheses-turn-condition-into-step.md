# `(open)` meant the transition

Case `front-parentheses-turn-condition-into-step`. Found by a tester, which is a model.

- **How it showed:** A `leads to` was judged for a step, and not for the condition of the same name.
- **Cause:** The parser dropped the parentheses.
- **Fix:** It keeps them round a whole side. They part a family only where they change the meaning.
- **Test:** `PropertyNamesTest.aNameInParenthesesIsAState`.
- **Cost:** `(t)` is refused if `t` is only a step, as the manual implied.
