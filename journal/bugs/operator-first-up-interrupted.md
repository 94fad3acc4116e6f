# An interrupted first `cluster up` could not be run again

Case `operator-first-up-interrupted`. Found by a tester, which is a model: after Ctrl-C it refused its own leftovers for good.

**Cause.** The catalogs and the connection file were written before `nodes.json`, and nothing showed whose they were.

**Fix.** The layout is written first under another name, and renamed last. While that draft exists no node has run, and each missing step is simply made. Nothing is deleted.

**Test.** `LocalClusterTest.aFirstStartThatBrokeOffIsCarriedOn`.

**Cost.** None.
