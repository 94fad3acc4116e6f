# A cluster that `cluster up` had grown kept a catalog of one

Case `operator-grown-cluster-one-member`. Found by a tester, which is a model: grown from one node to three, it lost everything with one disk.

**Cause.** The members were chosen only when the cluster was formed.

**Fix.** `cluster up` adds members until there are as many as a new cluster of that size has, and waits for them to catch up. That also mends clusters that were grown earlier.

**Test.** `LocalClusterTest.aClusterThatHasGrownBearsTheLossOfItsFirstNodesDisk`.

**Cost.** The `cluster up` that adds members takes a few seconds more.
