# compose-trace-limit-doubled

**Found by** the tester `compose`, a model. One result held 279,999 steps: an invariant's trace and a property's.

**Cause.** `Counterexamples` and `OwnProperties` each began with the whole limit.

**Fix.** Both ask one `TraceRoom`, which keeps the shortest. A trace that is too wide to fit no longer blocks the longer ones behind it.

**Test.** `LongTracesTest.invariantsAndPropertiesShareOneLimit`. **Cost.** None in speed or formats. Such a result now has fewer traces, as documented.
