# The old model searched the folder of every revision but the first

Found by a tester that is a model, in the mended gate.

- **How it showed:** With two revisions below the old model's folder, the command exited 2: "cannot read the type Tally: it may be ...".
- **Cause:** `ComparedLibraries` kept a model apart only from the first revision and those nearest to a library.
- **Fix:** A model is also kept apart from each revision below its own folder.
- **Test:** `ComparedLibrariesTest.theOldModelSearchesNoRevisionInItsFolder`.
