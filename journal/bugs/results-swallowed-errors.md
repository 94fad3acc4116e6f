# Errors of the proofs and of a repair went unnoticed

Found by the review of 0.7.0, by a model, from reading. The tester `tops`, a model, showed the mixed builds.

| Was | Now | Test |
|---|---|---|
| A decider whose run did not replay kept its passes. | If it had posted anything, the board keeps only replayed failures. A lack of memory costs nothing. | `DecidingDriverTest.aDeciderWhoseRunDoesNotReplayLosesItsPasses` |
| A contradiction was only logged. | The result lists it as undecided. | `.aBoundBelowTheCountedValueIsADefect` |
| The wrong proof stayed in the store, for the next revision. | A new generation of keys begins. | `.aContradictionRetiresTheStoredProofsOfOtherModels` |
| A stored proof of another format ended all proofs, without a line in the log. | It is logged as a defect, and proved anew. | `LadderTest.aStoredProofOfAnotherFormatIsADefectAndIsProvedAnew` |
| A repair did not check its total. | It must reach that of its checkpoint, but for zones, which can become fewer. | `RepairTest.aRepairThatLoadsTooFewStatesIsNoticed` |
| Any overflow of a search's stack was blamed on competing transitions. | It is logged, and called an internal error. | `SearchMessageTest` |
| Another build's rulings were matched by position. | They carry a digest of the questions, and are ignored if that differs. | `ResumedVerdictsTest.rulingsOnTheQuestionsOfAnotherBuildAreIgnored` |
| Another build read a model's records by position. | It refuses other components, and the result says why its proofs failed. | `ModelBytesTest.aBuildWhoseRecords…`, `DecidingDriverTest.theResultSaysWhyTheProofsHaveFailed` |
| One full heap at the start of the deciders cost a job its proofs. | The start is tried five times. | `JobDecidersTest.aStartThatFailsIsTriedAgain` |

**Cost:** One more look-up in the store for a model's proofs. One contradiction retires the stored proofs of all models, since the job does not know which ones it has read, and the store cannot delete.
