# Nested ABS, long loops and unclosed comments outlived the time limit

The further forms of the case `readers-endless-read-outlives-job`, found by a tester that is a model.

- **How it showed:** The command went on after its time limit.
- **Cause:** `ABS` worked its argument out twice, no loop polled for an interruption, and the lexer scanned to the end of the text for each unclosed `(*` or `{`.
- **Fix:** `ABS` works it out once, each turn polls, and the first comment or string that is not closed is refused.
- **Test:** `StStatementsTest`: `theArgumentOfAbsIsWorkedOutOnce`, `aLoopEndsOnceItsWorkIsNoLongerWanted`, and the row with an unclosed comment.
- **Cost:** None.
