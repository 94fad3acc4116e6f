# A folder left out a system of which a model checked one application

A model found it as a tester, and another fixed it.

**How it showed.** A folder exited 0 although an application divided by zero, since a model imported another application of that system.

**Cause.** `ModelFiles` left out every block file among a model's sources.

**Fix.** `ControllerUse` tells which applications a model has an instance of. A controller is left out only if models have all its parts. That also covers an import without an instance, and a subapplication.

**Tests.** `BlockSystemsTest.aFolderChecksASystemUnlessItsModelsCheckEveryApplication` and the one after it.

**Cost.** Such a system is checked whole and alone, so a folder may now fail or ask for a range.
