# The crane still hung once each part also drew on a shared supply

Case `gear-second-shared-place-hangs-search`, found by a tester (a model). The release has it too, and the fix of `loom-shared-token-hangs-search` missed it.

- **How it showed:** 30 parts are each kept or lifted by one crane, and both draw on `power`, which never runs out. The model has 31 edges, and ended in "no progress for 120 s".
- **Cause:** The demand on a place was the sum over all transitions that might still join, even those that exclude each other. So `power` looked scarce until near the leaves.
- **Fix:** `DemandBound` for `CrowdingSearch`, and `Threats` for the interpreter, which shares no code with it. Each taker is counted under one other overdrawn place that it needs.
  Two groupings are tried: by the place with the least demand (a part), and by the most overdrawn one (the crane). The smaller bound counts.
- **Why no step is pruned wrongly:** A step of a branch is the chosen transitions and a subset S of the possible ones, and S takes from each place q at most the tokens `left(q)` that the chosen ones leave.
  The takers of a place p are divided into disjoint groups. All in q's group need at least w > 0 tokens of q, so S has at most `left(q) / w` of them, rounded down.
  They take from p no more than that many of the group's heaviest, and no more than the whole group. A taker in no group counts in full. So the sum bounds what S takes from p, for any grouping.
  A branch is dropped only if one transition that is triggered and left out keeps its tokens in all its places even under that bound. It could then join every set of the branch, so none is maximal.
  The bound decides only that, and which place to branch on. A transition still joins without a branch only by the plain sum, and the leaves are still tested for maximality. Tokens and weights are ints, so their products fit a long.
- **Tests:** `RivalTransitionsTest` has five more shapes, with weights and several supplies. Without the fix, all five take over 5 s in the stepper and in the interpreter, and four fail in a component. With it, each takes under 1 s.
  Its random nets now also come with supplies, and are compared with a search that prunes nothing, since the stepper and the interpreter rest on the same argument.
  Run once with 10,020 seeds, `MethodAgreementTest` with 3,000, and 57 of the tester's random models against the reference.
- **What remains:** Takers that exclude each other only through their drivers all count. If `keep` and `lift` each have a follower that draws on the supply, the work is still exponential in some orders of declaration.
  `followersOfRivalsThatShareASupplyCostFewTries` counts the tries and is expected to fail. With 30 such parts, `--method compose` gave up on three of four variants, and `--method explore` finished all four.
- **Cost:** Two passes over the possible transitions for each place that the plain sum calls scarce for one that is left out. Not measured on ordinary models, where the stepper seldom looks ahead.
