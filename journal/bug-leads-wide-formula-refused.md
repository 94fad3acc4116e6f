# A formula over 60,000 transitions was refused

A lead from a tester, reproduced by a fixer. Both are models.

**How it showed.** `--formulas` with `is-fireable` of 70,000 transitions was "past the limit of 1,048,576 characters of labels in one PNML place, transition or arc".

**Cause.** A `<property>` was read under the limit that is meant for one node of a net.

**Fix.** It is held to the limit on a model's elements, as its terms already were. The manual now states both. The elements that are kept take about half the heap.

**Test.** `PnmlQuestionsTest.aFormulaMayListMoreTransitionsThanANodeHasRoomForInLabels` failed before. On a real process, 300,000 transitions get their verdict.

**Cost.** A property at the limit takes some 200 MB of heap while it is read.
