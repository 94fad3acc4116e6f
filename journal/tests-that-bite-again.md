# Tests that had stopped biting

A reviewer, which is a model, listed tests that had been eased (E1 to E7).

| Id | Now |
|---|---|
| E1 | The fault simulation scouts in every run, as the product does. |
| E2 | Seeds 4089 and 5564 no longer reached their case. `LedgerTest.aSearchThatStartsAgainForgetsWhatWasCounted` holds the ledger to it directly, and replaces them. |
| E3 | `LocalExplorerTest.aCheckpointIsNotResumedFromSoundFilesThatHoldOtherStates` is back. **It failed:** such a checkpoint ended the check with an internal error. A file that holds no batch now counts as lost, so the search falls back. |
| E4 | The memory demand again reaches four times a node's memory, and `noVerdictIsWrongWhenMemoryIsShort` simulates properties under a demand. The deep-graph test still leaves packed seeds out: they get no stretches, which are its subject. |
