# Tests that had come to ask less

Cases `KE13` and `KE14`. Found by a model that read the project's records.

| What was no longer asked | Now |
|---|---|
| `EF`, `AG` and time locks have verdicts where memory is short | `PropertiesOnDiskTest.whatIsReachableAndTheTimeLocksAreDecidedInTwoMegabytes`, on the real engine. Trying it with less showed a wrong order of claims: see `KN5.md`. |
| A verdict stands without its path | `TraceMemoryTest.theVerdictStandsWithoutThePathIfEvenTheDiskGivesNoRoom`, whose ballast stays |
| A forced composition really ends | `ComposingBudgetTest.aSlowCompositionIsReallyEndedIfItIsForcedAndOnlyThen`, with a clock of its own |
| A check that was cut short keeps no graph | `InterimAnswersTest.aCompositionThatIsEndedInItsTracingAnswersWithItsNearPathsAndIsNotStored` looks into the store again |

Not restored: where even the disk fails, as with `--memory 1m`, time locks and formulas with `deadlock` are undecided. The race of the two methods is still tested mostly on stand-ins.
