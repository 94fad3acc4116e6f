# A short `leads to` was refused for long times elsewhere

Case `stress-short-response-refused`. Found by a tester that is a model.

**How it showed.** A response of 5 units got no verdict and no count, since other states lie 4.5e9 units before it.

**Cause.** `StayPass` times every state before the response, and the diagrams threw at a time that they cannot hold.

**Fix.** Such a time is cut to the longest, and that is noted. Only if the answer itself is the longest, and some time was cut, is that one property undecided. The counts and other properties stand.
It could then still be told whether the property holds, but neither its value nor a trace could be given.

**Tests.** `ConclusionTest` (seen to fail before).

**Cost.** None.

**Later.** A time that was cut is a lower bound, and lies above every `within`. So such a property now holds or fails, only without a `value`, and its trace runs until the bound is passed.
`aResponseThatIsTooLongToHoldCostsNoOtherVerdict` asked for `undecided`, and was replaced by `aResponseThatIsTooLongToMeasureHoldsWithoutAValue`. A time of exactly 4,294,967,294 still has
no value if any other was cut: the diagrams have no number left to tell the two apart.
