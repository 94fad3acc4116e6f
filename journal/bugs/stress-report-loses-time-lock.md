# The text report crashed on a time lock with a long loop

Case `stress-report-loses-time-lock`. Found by a tester that is a model.

**How it showed.** The report and `replay` printed only "the search is over", and exited 3.

**Cause.** `loopFrom` held every state of the loop, and nobody caught the end of its budget.

**Fix.** It finds the loop by Brent's method, in two states of memory. A long loop gives way to that of the smallest frozen cone, and one that is too long gets a line that says so.
Reports no longer search to confirm a time lock or standstill again; only `replay` does.

**Tests.** `ReplayClaimsTest.aShortLoopIsNamedBesideOneThatIsTooLongToFollow` (seen to fail before).

**Cost.** None.
