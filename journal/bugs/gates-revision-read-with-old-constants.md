# A copy of a project in a subfolder gave it its global constants

A model found it as a tester, and another fixed it.

**How it showed.** With the old revision checked out below the project, a broken revision was "ok".

**Cause.** The first file of constants in path order was taken. And of two copies of a type with equal bytes the first was taken, though each has its own constants beside it.

**Fix.** Constants are sought like types, from the file that names them. Equally near copies stand for each other only if the files that they lead to do, and are refused otherwise.

**Tests.** `BlockPackagesTest.aCopyOfAProjectGivesItNoConstants`.

**Cost.** A plain check of such a project exits 2, until `--library` names the right folder.
