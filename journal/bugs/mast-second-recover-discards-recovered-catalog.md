# A second `catalog recover` replaced the recovered catalog with the lender's old copy

Case `mast-second-recover-discards-recovered-catalog`. Found by the tester `mast`, which is a model. A regression of d6a12faf, never released.

- **How it showed:** The best copy was on a frozen disk, and the command was interrupted and run again. It exited 0, and the results that the first recovery had acknowledged meanwhile were gone.
- **Cause:** The command acted on a census from before its probe, which waits 10 s for a frozen disk. The node that seeded never compared its own copy with the lender's.
- **Fix:** A census comes after the probe. The request tells where the node stood in it, and the node refuses if its copy has gone on since. A node that has fetched a copy looks for a later generation once more before it seeds.
- **Test:** `RecoveryDiskTest.aRecoveryThatAnotherHasOvertakenChangesNothing`, once for each of the three.
- **Cost:** Two more censuses, of up to 3 s each if a node is silent.
- **Left:** [Two commands that name different nodes](two-recoveries-name-different-nodes.md) can still seed at one time, or without hearing of each other.
