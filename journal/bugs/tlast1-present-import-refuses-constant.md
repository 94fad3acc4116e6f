# A bare constant was refused beside an import that is there

Found by a tester that is a model. The fix of `tiec2-forgotten-group-takes-namesake` had caused it.

- **How it showed:** `N := TOP` beside `import util::*` exited 2, "whose file may be missing", although `util` was on disk.
- **Cause:** The reader sees only the files of constants that declare a word of the block, so it took any other import for missing.
- **Fix:** The collector looks for a file of each imported package or group, and notes that in a link. Sending that file along was not chosen, since a folder leaves out the types that its models use.
- **Test:** `BlockPackagesTest.aPackageOrGroupThatIsThereDoesNotHideAnOlderName`.
- **Cost:** A block with constants and a whole import may have all types of its libraries read once.
