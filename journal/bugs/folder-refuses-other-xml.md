# A folder took any XML file named .sys for a model

A model found it as a tester, and another fixed it.

**How it showed.** The folder exited 2, though 0.6.0 had passed over the file.

**Cause.** Only files that were no XML counted as another program's.

**Fix.** So does XML with another root element. A blank or cut file still counts as a model.

**Tests.** `BlockSystemsTest.aFolderPassesOverXmlOfAnotherProgram`.

**Cost.** None known.
