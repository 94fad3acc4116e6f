# strain-planned-end-kills-nodes

**Found by** the tester `strain`, a model. A model of four states, with a planned end beside an `anytime` step whose window is 28,800,000 long, ran out of heap
after its count, or ended node after node. With `--time-limit`, the counted job ended as `failed`.

**Cause.** `EndSearch` listed all edges of a state, each with its own target, and paid for their memory afterwards. And an interruption anywhere in the constructor of
`Conclusion` dropped it, so that `JobDriver` gave up as if the count had not ended.

**Fix.** `EndSearch` keeps the different targets only, and pays for each as it comes. It was the last caller of `Interpreter.edges` in the product; those of
`firstEdges` have small limits. An interruption now leaves open what `PlannedEnds`, `TimeLocks` and the sample of cycles have not settled, and that is reported as
undecided. The tasks for further questions are cut only when they start, since cutting can be interrupted too. At the time limit, a last answer that waited behind a
long step is still concluded; no test shows this last part.

**Wrong guess.** Catching the interruption in the searches was not enough: `ZeroTimeCycles.dependOnStates` polls as well. It is shielded, as the warnings are.

**Tests.** `EndSearchTest`, `OverdueConclusionTest`.

**Cost.** None in formats. A long window still spends the search's whole budget, some seconds, before other means decide. Past the time limit, a `zero_time_cycle`
warning that is not denied and that only the sample would find is left out.
