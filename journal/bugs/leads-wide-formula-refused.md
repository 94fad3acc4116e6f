# A formula over 60,000 transitions was refused

A lead from a tester, reproduced by a fixer. Both are models.

**How it showed.** `--formulas` with `is-fireable` of 70,000 transitions was "past the limit of 1,048,576 characters".

**Cause.** A `<property>` was read whole, as a tree, under the limit that is meant for one node of a net.

**Fix.** `FormulaReader` makes the formula as it walks the XML, and keeps only a digest of its text. Each term is charged to the limit on elements and to [the job's budget](../one-budget-for-each-job.md).
A description is still held to the limit of a node.

**What failed.** The tree was once held to the limit on a model's elements instead. Such trees, read on several threads, [ended every node](sieve-wide-formula-kills-all-nodes.md), so that was undone.

**Tests.** `PnmlQuestionsTest.aFormulaMayListMoreTransitionsThanANodeHasRoomForInLabels` and `aFormulaMayHaveMoreOperatorsThanANodeHasRoomForInLabels`.

**Cost.** A formula with several mistakes is told of the first in the file, which may be another than before.
