# Lemmas for clusters of modes

## The problem

After any edit to a timer or an arc, a composed task was counted again. [Stages](kept-graphs.md#stages) spared only configurations that the edited one cannot lead to.
In a line of many products every mode leads to every other, through the changeover, so they spared nothing there.

Work is in millions (M) of the meter's units, for whole checks with all trials of orders and all traces. It does not depend on the machine's load. A model wrote and measured all of this.

## The design

A *cluster* is a set of modes that switch between each other while they keep many states. For each, the store holds two *lemmas*: these entries lead to exactly these moments.
One has the few entries of the cluster's first closure, and one has all. A later count takes a lemma only once it has itself reached all its entries. So it never holds an unreachable moment, and it ends only when every cluster is closed.

| Choice | Why |
|---|---|
| A lemma's key is the cluster's canonical form | Tasks have no names. A prototype matched a revision with its parent by names. With a key, any earlier revision serves, renamed or not, and the job need not say who its parent is. |
| Three slots for each key | An edit to a shared mode changes the entries of all products, but not their keys. With one slot it would push out the lemmas that its siblings need. |
| Thin switches are told from the nets, not from the modules' spaces | The look-up then starts before the spaces are built. A wrong guess costs only time. |
| Counts are reused if the moments are equal, the old entries are states, and the number of states is equal | Equal moments are not enough: a moment is a state if the cluster is entered by it. |
| A `leads to` that holds is stored in its cluster's value | No digest of the states has to stand for them. A failure is judged again, since its trace leads through other clusters. |
| A wider window is matched by the canonical form without the lengths of intervals | Guards, switches and what they keep are then equal by construction, and only steps and ticks need the test of `Inclusion`. A dropped guard or a new transition is not matched. |

## What each part gains

The first night has 70 full revisions of `modes.py`, seed 51, each checked after its parent on one thread. Of them 42 have new dynamics. Without lemmas those take 20,421M.

| Step | Work | Share | Worst revision |
|---|---|---|---|
| Lemmas, counts and verdicts of equal clusters | 12,294M | 0.60 | 1.19 |
| All below | 10,486M | **0.51** | 1.01 |

| Part | Revisions | Before | After |
|---|---|---|---|
| Equal clusters: an edit to one product's timer | r001, r010, r032 | 412, 509, 417 | 121, 123, 117 |
| The same: an edit to a shared small mode | r005, r026, r027 | 420, 405, 421 | 72, 73, 72 |
| Starting from narrower windows | r007, r008, r017, r044, r058 | 471, 434, 511, 413, 475 | 247, 242, 270, 190, 248 |
| Small modes no longer bring their order; and no trials where the usual order has stood them on this line | r014, r043, r054 | 543, 660, 583 | 434, 483, 453 |
| Only the latter, since no order was brought | r024, r035, r041 | 378, 372, 350 | 357, 350, 328 |

Of r001's gain, 144M is the count, and about 120M the four run-out times that keep their verdicts.

**A second night,** seed 77, was run only afterwards. Its 53 new revisions take 16,791M for 27,207M: **0.62**, which misses the aim of a half. About two in five change every product, and a chain of five has the large diagrams described below.
That run already has all mends under "What went wrong" but the last, and it led to two of them. Its worst revision, at 1.31, takes 0.92 with that one too, and the next worst 1.02. So this night is no longer unseen either.
Processor time fell to 0.55 and 0.58 on the two nights, on a loaded machine. No count, verdict or time differs from the checks without lemmas.

**Against release 0.6.0,** with the whole command: a base and 20 revisions of seed 91, with their renamings, submitted together on two threads. They took **272 processor seconds for 403**, with equal answers, in one run of each.
That more than wins back the tenth which 0.6.0 had added. It gains less with many threads, since revisions that start together have no lemmas from each other. That was not measured.

## Fewer walks over the diagrams

A third model sampled the stack at every eighth poll, which gives a profile in work. Judging was 55% of six revisions of the second night, and the count 34%. Both nights were then run again, with equal answers.

| Change | Its gain alone, from the profile |
|---|---|
| A formula whose filter stays small is one walk, and not one for each comparison | Sampling for the proofs of waits: 75M to 17M on the large diagrams |
| Whether a switch can be taken is asked without making its image | 29M to next to nothing there |
| Moments that can only switch are found level by level | 20M to 10M there |
| A count that is aimed at one trace's goal is kept, and aimed again until that has cost half a count | Three mistakes with 17 to 25 traces: 397, 458 and 444M to 206, 191 and 185M |
| **The first night** | 0.51 to **0.45**, the worst revision 0.99 |
| **The second night** | 0.62 to **0.57**, the worst revision 1.16 and the next 1.00 |

Two more gained nothing, and are out. Dropping a trap's passing steps level by level took 49M for 42M. Eight times the room before tidying, with four times the results, saved 2 to 4% of the work.

**The second night still misses its half.** Twenty of its 53 revisions change every product, and take 9,123M for 10,295M. That alone is 0.34 of the night's cold work, so the other 33 would have to take 0.26 of theirs. They take 0.38, most of it for properties of the whole graph.
Its worst revision does *not* take 0.92, as said above, when the whole chain runs before it. It widens a window, takes its parent's lemmas and with them their order, and then needs 572M to judge.

## What limits it

- **An edit that removes behaviour from every product** costs 0.85 to 1.0 of a cold check. A quarter of the first night is such, and that is over two fifths of the work that is left.
- **Properties of the whole graph** are judged again: 55M on the usual diagrams. With a door that takes exactly 2 units, the diagrams grow, and it is 450M. Ruling out loops without time, and the home states, are most of that. Neither divides by cluster.
- **Traces.** Reused modes have no history of their count, so a deep trace counts again as far as it needs. Two mistakes with 17 and 25 traces take about 0.4 of a cold check.
- **The order is inherited.** The usual order breaks its ties by the canonical numbering, which any edit changes. On the larger diagrams, one such order takes 760M and another 1,000M. A revision that takes lemmas gets its ancestor's luck and not its own.

## What went wrong on the way

- The lemmas of `Off` and `Changeover` have three levels. They still counted as an inherited order, which is then challenged by a whole race beside the judging. That made three revisions 1.08 to 1.19 times dearer than cold.
- That race began at twice the known work, and got a quarter of it: too little to reach even the count. It cost up to 210M and never won. It now begins at eight times.
- A cluster whose lemma had entries that never came was computed, proved unchanged, and so was not stored. Each descendant then computed it again. It is now stored with its new entries.
- Narrower windows brought their order even when their moves proved to be gone. The count now starts again in its own order.

## The tests

`StoredLemmasTest` compares chains of random revisions with the interpreter; 2,400 revisions of a longer run agreed too. Each of these mistakes was built in once, and a named test failed:
entries not checked, ticks not checked, steps not checked, a switch's guard or what it keeps left out of the key, guards left out of the match of windows, equal moments taken for equal states, and a verdict reused though its wait goes on outside.
My first cases for ticks, for steps and for the verdict did **not** catch their mistakes. Wrong moments change no count unless a step follows them.

No lemma helps an explored task after an edit to a timer. I had replaced that known issue of `ReuseLimitsTest` by an edit to one of two products. A second model put it back beside the new case, since the limit is still open.

That model also read the keys, the reuse of verdicts and the match of narrower windows, and found no wrong answer. Its `RandomLemmasTest` edits random models of several modes in chains: windows, guards, targets and urgency of switches, what they keep, `anytime`, the rules of firing and timing, and the first mode.
Over 600 chains of up to ten revisions agreed with the interpreter, also on fair and local claims. So did 11 revisions of a line of 9e10 states with release 0.6.0, on a store that a cancelled check had used.
Of three built-in mistakes, 200 such chains caught two: entries checked in one mode alone, and moves not checked. A verdict reused though its wait goes on outside was not caught within two minutes, so only its named test guards that.
