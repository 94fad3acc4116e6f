# Large nets kept threads busy after their job had ended

Case `lead-long-chain-outlives-job`. A lead of the list of known bugs, shown by the fixer, a model.

- **Showed:** With `--time-limit 10`, a chain of 20,000 forced transitions ended after 28 s, 20,000 rivals after 21 s, and a counter beside 20,000 idle places after 21 s.
- **Cause:** `TimeLockProof` did not count the up to 64 rounds of each case, and could not be interrupted. Listing the markings for a kept graph wrote every idle place for each
  value of the counter, and its sort grew with the square of a marking's size. Composition fired all rivals before it accounted for their states, and filled the heap.
- **Fix:** The rounds count, so the chain gets its verdict in seconds. Idle places have a level of their own, and wide markings are sorted by comparison. `GrowingSpace` gives up
  on states of over 64 MiB that no account knows of. These loops, the labelling and the counting of edges poll `Interruption`.
  A trace through 3,000 configurations kept a composition for minutes without a poll: it looked through all switches for each configuration and move, and its sets
  were in no account. Switches are now indexed, and each `TaskSet` is charged and polls.
- **Test:** `ExtremeModelsTest`, for the chain and the configurations. The others were shown with thread dumps of real checks, and have no test of their own.
- **Cost:** A proof that needs many rounds may now be left to the backward search.
- **Tried on the way:** The first guess was the interpreter's step search. The dumps showed the proof.
