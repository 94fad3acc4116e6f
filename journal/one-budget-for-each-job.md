# One budget for each job

Found by a review of the design, and by models that are extreme in two ways at once. The reviewer and the fixer are models.

**The problem.** Reading, ordering, decoding and comparing a model take heap that `--memory` does not count, and they never polled. So neither `cancel` nor `--time-limit` stopped them.
A model within all limits could fill a node's heap. The node then only collected garbage until `HeapWatch` ended it, and the error went to any thread.

**Options.**

| Option | Why not, or why |
|---|---|
| Join the separate totals of 2,000,000 elements into one, as the review proposed | It refuses models that 0.5.0 checked. Nor does it help: one total alone is more than a small heap holds. |
| Extend `HeapNeed`'s estimate to claims and formulas | It was tried for `fair` lines. An estimate runs after the reading, must know every product, and turns away models that fit. |
| Blame by the bytes that a thread has allocated | Virtual threads, which serve timelines, have no such count, and a sound search allocates most. |
| Count elements, and look at the real heap | Chosen. It refuses only what does not fit. |

**The design.** Each loop that grows with a model calls `JobBudget.spend`, which polls. If a full collection leaves the old generation 95% full, the largest spender at work gets the `OutOfMemoryError` at its next poll.
A job's driver, each run of a task, each thread of a search, a timeline and an export's load each have a budget. `HeapNeed` stays as it was in 0.5.0, since it also stands for the engines' own tables.

Reading ends with its job, and has the time limit too. A comparison that passes the limit, or fills a local heap, is unsure, and the revision keeps its own verdicts.
It still reads both models again: to hold them would double the heap of every waiting job.

**What the pairs showed.** Sixteen ways of being large were crossed, at 100 and at 300 each.

- The driver, the store and each method decoded the same task, and four copies filled 600 MB. They now share one, and its lists are compact.
- The second key of a stored verdict ordered the task with all its invariants, though its allowance was reckoned without them. The allowance also went by the task's bytes, and so gave 1,000 equal places 4,000 of the longest searches. It now counts steps too.
- Millions of equal comparisons took half of a node's heap. Equal ones are now one object.
- The search's threads had no budget at first. A task of 25,000 configurations then kept the collector busy for 90 s, with 331 full collections. With the budget there are 25.
- A local property's formulas were copied for each configuration; see [the `fair` lines](bugs/stress-fair-lines-end-nodes.md).

**A mistake on the way.** A report reads its model on the thread that has ended the job, whose work counts as cancelled by then. Once reading polled, that could interrupt the report.
`LocalJob` now shields whatever waits for its result.

**Still open.** The engines' tables for each configuration and thread are not charged to `--memory`. So 25,000 configurations in one task get no verdict in 256 MB, nor do 90,000 local properties in a heap of 400 MB. No node ends.
`LargeTasksTest` shows the uncharged tables, and that the work for local properties grows with the square of the instances.

**Tests.** `JobBudgetTest`, `BudgetedPhasesTest`, `LocalJobTest`, `ExtremePairsTest`, `KeptPlacesTest.allWhoDecodeATaskShareOneCopy`, `ClusterJobTest.anOverdueJobEndsThoughItsNodeIsTooBusyToReadItAgain`.

**Cost.** A poll for each token and vertex, and a SHA-256 for each decoding. A model that needs the last twentieth of the old generation now fails, where it might have crawled to its end.
An overdue job whose new driver cannot read it within 4 s ends without the findings of its tasks.
