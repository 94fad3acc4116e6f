# A loop around a huge body was read for hours

A model found it as a tester, and another fixed it.

**How it showed.** 19,000 turns around 20,000 array assignments ended only at a time limit.

**Cause.** A reaction counted the turns of its loops, but not what a turn does.

**Fix.** Statements, operands and copied elements are counted. A reaction with over 50 million is refused, and the steps of all reactions count towards the budget for cases.

**Tests.** `StStatementsTest.aLoopAroundAHugeBodyIsRefused`.

**Cost.** A controller whose cases take about a billion such steps together is refused as too large. An endless loop with over 2,500 steps in a turn is refused, and no longer reported by `reactions_end`.
