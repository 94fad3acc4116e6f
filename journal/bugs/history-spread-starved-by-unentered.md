# history-spread-starved-by-unentered

Found by the tester `history`, a model. With `--spread`, configurations that are never entered took every slot, and the one that would have ruled them out waited.

**Cause.** Speculative spread tasks started in any free slot, and spread tasks are never suspended.

**Fix.** A spread task starts only once its job is known to need it. To suspend speculative ones would have broken the promise that a spread task keeps its nodes.

**Test.** `StarvationTest.spreadTasksThatAreNeverEnteredTakeNoSlots`.

**Cost.** With `--spread`, a configuration whose entry the short probe does not see starts only after the one before it.
