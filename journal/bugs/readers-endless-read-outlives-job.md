# Following events through subapplications never ended

A model found it as a tester, and another fixed it.

**How it showed.** 45 subapplications that each passed an event on twice kept a thread busy for ever.

**Cause.** Each path was walked on its own.

**Fix.** Each pin is visited once for a source, and the steps are counted and poll for an interrupt. The case's further inputs are in Structured Text, and are not covered by this.

**Tests.** `BlockWiringTest.pathsThroughSubapplicationsAreNotFollowedOneByOne`.

**Cost.** None known.
