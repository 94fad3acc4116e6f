# An export gave up just after a cut had healed

Case `disk-export-gives-up-after-healed-cut`. Found by a tester, which is a model.

- **How it showed:** It exited 3 at once, though nothing failed while it ran. This is also KN1 and KE24.
- **Cause:** Nodes stay suspected for 10 s, and both explorations fell into that time.
- **Fix:** A search asks suspected nodes too. On a cluster, an export explores up to six times with growing pauses, or twice if those take over five minutes. See `journal/absent-or-unreachable.md`.
- **Test:** `ReplicatedStoreTest.aSearchCallsNoValueAbsentThatItsHoldersHave` and `aSearchFindsWhatAWriterHasPutBesideItsHomes`
- **Cost:** An export of a graph that really does not fit fails later. Its message names both possible causes, since the command cannot tell them apart.
