# A constant had the value of its namesake in another package

A model found it as a tester, and another fixed it.

**How it showed.** `hoist::Limits::MAX_LOAD` had the crane's value.

**Cause.** Only the first file of each name was kept, and packages and imports were not read.

**Fix.** `GlobalConstants` resolves a name through the `NameScope` of the file that has it. Each file gets the nearest file of each package and group.

**Tests.** `BlockPackagesTest.aConstantIsOfThePackageThatIsNamedOrImported` and the two after it.

**Cost.** A short name needs its import, as in 4diac.
