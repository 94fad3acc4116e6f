# The difference of two dates was refused as a TIME

A model found it as a tester, and another fixed it.

**How it showed.** `length := ends - begins` with two DATE, TOD or DT values was refused. 0.7.0 read it.

**Cause.** The difference had its operands' type, which only mattered once assignments were checked.

**Fix.** It is a TIME that is not tracked, also for `SUB`. The other operators on dates already had the IDE's result types.

**Tests.** Two rows of `StStatementsTest`.

**Cost.** None known.
