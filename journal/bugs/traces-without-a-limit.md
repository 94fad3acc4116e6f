# A known verdict waited without limit for its trace

A known issue, first shown by testers and fixers, which are models.

**How it showed.** See `trail-slow-trace-costs-verdict-without-limit.md`. Explored revisions of the audit also sought a trace for over 11 minutes.

**Cause.** No search for a trace had a limit of its own.

**Fix.** `TraceAllowance`: once all verdicts are known, a run gets two minutes of processor time and ten times what it has taken. A composition then ends with its interim answer, and a search of up to a billion states may still find the traces.
A search dismisses its owners, makes a last bounded try forwards, and answers. Such an answer is not stored.

**Test.** `ComposingBudgetTest.aCompositionSeeksTracesOnlyForSoLongOnceItsVerdictsAreKnown`, `OverdueTracesTest`. Both use an allowance that is spent at once.

**Cost.** A trace that would have come later is left out.

**What failed or was guessed wrongly.** `TracingMemoryTest.aCompositionDoesNotWaitLongForATraceThatIsTooLongToGive` is removed. It demanded an end within three times the verdicts' work, while its neighbour demands a trace that takes longer than that. No allowance meets both.

**Left.** The audit's two revisions were not run again.
