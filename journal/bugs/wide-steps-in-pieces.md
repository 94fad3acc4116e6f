# Wide steps filled the heap

A known issue, first shown by testers and fixers, which are models.

**How it showed.** An event with about 20 receivers, or fewer in dozens of modes. See `wide-untimed-step-ends-nodes.md`.

**Cause.** The successors of a block lay in one array, and short lists of steps were not counted.

**Fix.** A `StateBuffer` with 2^20 words of different states hands them on in mid-step. What then waits for other owners is charged to the memory, and so is the buffer of the search for paths.
Concurrent steps whose results would pass 2^21 words are made one at a time. Short lists share 32 MiB for each thread, and are forgotten when that is full.

**Test.** `WideStepsTest`: `stepsToManyStatesTakeLittleRoomAtOnce`, `manyConcurrentTransitionsTakeLittleRoomAtOnce`, `aSearchCountsAllThatIsHandedOn`, `shortListsOfStepsShareAFixedRoom`. The first now takes the pieces, with the same bound.

**Cost.** A model with dozens of modes and thousands of situations in each learns some again. A state with millions of concurrent steps is slower.

**What failed or was guessed wrongly.** The search for paths tries a chunk again after a lack of memory. My new charge could fail in the middle of a step, and the stepper then found nothing: an internal error with 23 receivers. It now takes a new expander.
