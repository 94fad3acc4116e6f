# A property without its trace named the initial configuration

A known issue, first shown by a fixer, which is a model.

**How it showed.** The query `in C` said "One in A" when its trace was left out, and the counterexample of a top-level property had `"configuration": "A"`.

**Cause.** A verdict knows where its trace ends only from the trace. Without one, `OwnProperties` filled the field with the initial configuration, or with that of a local property, whose trace may leave it.
`fair_path_exists` was blamed on the initial configuration in the same way if the questions for its single configurations stayed undecided.

**Fix.** The field is absent unless it is certain: the model has one configuration, or the claim is `fair_path_exists` of one. `judged_in` stays.
The messages were read for the same mistake. They give times, advice and likely causes only from a trace that was replayed.

**Tests.** `CrowdedPathsTest.aQueryWithoutItsTraceNamesNoConfiguration` and `norDoesAProperty`. They replace a test that demanded the right name, which would take a further search and a new format of verdicts.

**Cost.** A program that reads a counterexample with `trace_left_out` must allow for a missing `configuration`.
