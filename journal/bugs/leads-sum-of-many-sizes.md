# A sum over 40 places of different sizes gets no verdict

A lead from a tester, examined by a fixer. Both are models. Refuted for small graphs, and open for large ones.

**Small graphs.** Sums of 40 places that hold up to 1e7 tokens, all different, were tried as invariants, urgent guards, `AG`, `AG EF` and `leads to`, with and without timers, on graphs of up to some ten thousand markings.
All got their verdicts within 25 s on a loaded machine. So did an invariant and `AG EF` over 20 independent places, with 1,048,576 states. A `leads to` there was undecided for lack of memory at 1 GiB, which is a known issue.

**How it shows.** 40 bays each fill and clear by themselves, with loads of different sizes. Their 2^40 states are a tiny diagram. With an invariant on the sum of the loads, there was no verdict in 30 s.

**Cause.** Composition fills a formula in level by level, and each value of the sum so far leaves another rest. Here no two are equal, and the states are too many to explore.

**No fix.** With `==` this is the subset-sum problem. Bounds on the remaining places would settle only limits that are almost never or almost always passed, and a level does not know its bounds while the search goes on.

**Test.** `ComposerCostTest.aSumOfLoadsOfDifferentSizesCostsLittle` is expected to fail.
