# `catalog recover` always failed beside a former leader whose disk hung

Case `mast-recover-fails-beside-frozen-leader`. Found by the tester `mast`, which is a model.

- **How it showed:** Each run ended with "its files end before entry 19", and advised to stop the node that alone held three results.
- **Cause:** The leader had appended an entry in memory only, and told that as its log's end. Its files could never reach it.
- **Fix:** A look tells the last entry that is synced. A member acknowledges no later one.
- **Test:** `RecoveryDiskTest.whatOnlyAMemberWhoseDiskHangsHoldsIsRecovered`.
