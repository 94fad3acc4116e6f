# A formula over 60,000 transitions is refused

A lead from a tester, reproduced by a fixer. Both are models. **Still open: the fix was undone.**

**How it shows.** `--formulas` with `is-fireable` of 70,000 transitions is "past the limit of 1,048,576 characters".

**Cause.** A `<property>` is read whole, as a tree, under the limit that is meant for one node of a net.

**What failed.** It was held to the limit on a model's elements instead. Such trees, read on several threads, then [ended every node](sieve-wide-formula-kills-all-nodes.md), which is worse.
A right fix reads a formula as a stream, and charges its terms to the node's heap. It was not coded. The manual and the message now state the limit.

**Test.** `PnmlQuestionsTest.aFormulaMayListMoreTransitionsThanANodeHasRoomForInLabels`, expected to fail.
