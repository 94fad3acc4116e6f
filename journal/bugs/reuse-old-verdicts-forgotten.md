# Adding one property dropped the stored verdicts of others

Case `reuse-old-verdicts-forgotten`. Found by a tester, which is a model.

**How it showed.** With 2,800 claims, a property was added and another deleted, and the task was computed again.

**Cause.** Each addition kept only 2,048 older verdicts.

**Fix.** A task keeps as many as fit one value of the store, 100,000. A claim is stored as its SHA-256, so an entry no longer grows with the number of configurations, and the value stays within what a cluster stores.

**Test.** `StoredVerdictsTest.thousandsOfVerdictsOutliveTheNextOne`.

**Cost.** Version 2 of stored verdicts. Equal claims are now told by a cryptographic digest, not by their bytes.

**Left.** Past 100,000 verdicts for one net, the oldest are judged again.
