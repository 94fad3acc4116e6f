# An export believed a cut-off member

Case `history-export-trusts-cut-off-member`. Found by a tester, which is a model.

- **How it showed:** `export --job` exited 3 and blamed the disk, although the other members had the graph.
- **Cause:** Silent holders counted as a miss, and the member sent that as "absent". Lists of verdicts were likewise replaced after an unanswered read.
- **Fix:** The member answers 503 unless the holders and a leader confirm the absence. See `journal/absent-or-unreachable.md`.
- **Test:** `ReplicatedStoreTest.aSearchCallsNoValueAbsentThatItsHoldersHave` tries every cut of four nodes. Also `anUpdateDoesNotTakeSilenceForAnEmptyValue`.
- **Cost:** An absent graph takes up to twelve further requests to confirm.
