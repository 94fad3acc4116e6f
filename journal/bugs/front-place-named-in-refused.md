# A place called `in` or `live` was a syntax error

Case `front-place-named-in-refused`. Found by a tester, which is a model.

- **How it showed:** `in leads to out` exited 2.
- **Cause:** A word was an operator if any name followed, and `leads` is a name.
- **Fix:** It is an operator only if the text can go on after that operand, which the parser looks ahead for.
- **Test:** `PropertyNamesTest.aPlaceMayHaveTheNameOfAnyWordOfAProperty`.
- **Cost:** None. `EX` before `anytime transition` has two readings and keeps the old one, which is refused unless there is a place `anytime`. Double quotes settle it.
- **Elsewhere:** A place called `property`, `fair` or `rare` after `->` was a syntax error before such a line. It takes the same look-ahead: `aWordAfterAnArrowStartsAMemberOnlyIfTheRestOfOneFollows`.
