# Tests that had come to ask less

Cases `KE13` and `KE14`. Found by a model that read the project's records.

| What was no longer asked | Now |
|---|---|
| `EF`, `AG` and time locks have verdicts where memory is short | `PropertiesOnDiskTest.whatIsReachableAndTheTimeLocksAreDecidedInLittleMemory`, on the real engine, in 1 and 2 MB. An early try with 1 MB showed a wrong order of claims: see `KN5.md`. |
| A verdict stands without its path | `TraceMemoryTest.theVerdictStandsWithoutThePathIfEvenTheDiskGivesNoRoom`, whose ballast stays |
| A forced composition really ends | `ComposingBudgetTest.aSlowCompositionIsReallyEndedIfItIsForcedAndOnlyThen`, with a clock of its own |
| A check that was cut short keeps no graph | `InterimAnswersTest.aCompositionThatIsEndedInItsTracingAnswersWithItsNearPathsAndIsNotStored` looks into the store again |

Not restored: where even the disk fails, as with 256 KiB, time locks and formulas with `deadlock` are undecided. That was also noted for `--memory 1m`, but did not repeat there. The race of the two methods is still tested mostly on stand-ins.
