# A forgotten group that is imported whole gave way to a namesake

Case `tiec2-forgotten-group-takes-namesake`. Found by the tester `tiec2`, a model.

- **Showed:** Without the file behind `import press::Limits::*`, `TOP` meant `hoist::Speeds::TOP`, and a broken invariant held.
- **Cause:** Only an import by name kept the older name, without the group, from being tried.
- **Fix:** `GlobalConstants` refuses a bare older name if the file has an import `X::*`, outside the standard library, that holds none of the constants found for the file.
- **Test:** `BlockPackagesTest.aForgottenGroupThatIsImportedWholeIsNotReplacedByANamesake`.
- **Cost:** It is refused too if `X` is there but has only types or other constants. The message gives the full name to write. Telling those apart needs a list of all packages, for which time ran out.
