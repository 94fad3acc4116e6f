# `cluster up` and `ps` did not know members that a recovery had named

Case `admin-up-fails-after-recover`. Found by the tester `admin`, which is a model: `ps` left them out, and `up` could wait for nodes that it had not started.

**Cause.** Members were compared with their machine's label, which `NAME=HOST:PORT` sets to the host.

**Fix.** They are compared by name (`ClusterFile.lists`).

**Test.** `LocalClusterTest.aMemberIsKnownByItsNameWhateverItsMachineIsCalled`.

**Cost.** None.
