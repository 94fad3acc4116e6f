# A `fair` retry in a batch took a round for each piece

Case `large-fair-batch-crawls`. Found by a tester, which is a model.

**How it showed.** 60,002 states, and a `leads to` that was undecided after 150 s.

**Cause.** A round of Emerson and Lei's fixed point takes out only the last of a row of unfair cycles.

**Fix.** A cycle that raises a counter must lower or reset it. Every third round, `Cycles` takes one counter, a place with all that switches keep it as, and finds by three searches the states that may lie on such a cycle.
Among the others it bars the moves that change the counter, so the whole row goes in the next round. The two parts share no cycle, so the core is the union of theirs. It needs only the old operations, so it serves both methods.
`FairCore` gives up after 32 rounds of fairness and two for each `fair`, and leaves the question to that search.

**Test.** `LongCyclesTest`: the calls for batches that count directly, a step later, or fill and then drain; and random batches with faults and modes against the definitions, by each method. By hand, a batch of 300,000 took 10 s.

**Cost.** A fixed point of three or more rounds in which no counter helps does up to about twice the work.

**What failed or was guessed wrongly.** Barring only a `fair` transition that itself counts would miss a count by another transition. Weights from the structure alone would miss a batch that fills and then drains.

**Left.** A row along a timer, not a counter, is still quadratic, and so is one whose every piece leads to a loop that changes the counter both ways. Components of the markings' graph would mend the second.
A composition follows a long wait one unit of time at a time, which is quadratic in a batch; exploration answers those.
