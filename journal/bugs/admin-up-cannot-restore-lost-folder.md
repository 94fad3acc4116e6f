# `cluster up` could not start from the documented backup

Case `admin-up-cannot-restore-lost-folder`. Found by the tester `admin`, which is a model: with the connection file and one catalog put back, it exited 2.

**Cause.** `nodes.json` was in no backup, and a folder without it was taken for a new cluster.

**Fix.** The layout is worked out from the members in the connection file, if one of them has a catalog in the folder. Nothing is formed then. `cluster up` passes a retention on only if one was chosen, so the catalog's own stays in force.

**Test.** `LocalClusterTest.aClusterWhoseFolderIsLostStartsFromTheConnectionFileAndOneCatalog`.

**Cost.** None.
