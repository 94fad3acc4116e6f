# Backward searches need all states in memory

The rest of `stress-K14`, which a tester (a model) made real. **Still open**, and not coded. `ConclusionTest.aNestedPropertyIsJudgedOnDisk` is expected to fail.

Slices work for the count because a turn needs only its own markings and its inbox. `BackwardClockSets` keeps far more between orders. It would take:

1. A stored form of `MarkingGraph`: the numbering of a slice's markings, their moves, the copies of foreign targets and the subscriptions. Slices are split while they are counted, and would now have to be split again, since the moves take as much as the sets.
2. A stored form of each named set, as diagrams for each slice. Every union, difference and atom is then a load of every slice.
3. Turns for each kind of `BackwardPass`. Those that only add (`SomePathPass`) fit the inboxes as they are. Those that count successors, or keep times and reasons for a path, need that state saved too, and those that work in rounds load every slice once for each move of depth.
4. A walk along a path that loads a slice for each step.

That is a second implementation of the most delicate code, where a mistake is a wrong verdict. The present answer, *undecided* with exit 3, is honest.
