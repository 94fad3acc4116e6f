# A file named `-heavy.tnces` made a check pass

Case `clients-dash-file-name-passes`. Found by a tester, which is a model.

- **How it showed:** `check *.tnces` printed the help or the version, and exited 0. Likewise, `check ""` stood for the working folder.
- **Cause:** picocli reads the name as `-h` and a rest, and reports no errors once help is asked for.
- **Fix:** `Main.execute` refuses such a word. `PathConverter` refuses every empty path.
- **Test:** `MainTest.aFileWhoseNameBeginsLikeAnOptionForHelpIsRefused`, `anEmptyNameIsNotTheWorkingFolder` and `shortOptionsMayStillBeJoined`
- **Cost:** None.
- **What failed or was set aside:** Turning clustered options off would also have refused `-oFILE`.
