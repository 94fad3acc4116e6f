# The old model searched the folder of every revision but the first

Found by a tester that is a model, in the mended gate.

- **How it showed:** With two revisions below the old model's folder, the command exited 2: "cannot read the type Tally: it may be ...".
- **Cause:** `ComparedLibraries` kept a model apart only from the first revision and those nearest to a library.
- **Fix:** A model is also kept apart from each revision below its own folder.
- **Test:** `ComparedLibrariesTest.theOldModelSearchesNoRevisionInItsFolder`.

**This fix was undone, and the bug is open.** A tester, who is a model, ran `check new/main.tnces new/cell/main.tnces --library new/cell/types --against old/main.tnces`. The first model was silently read with the sound `new/types`, in place of the broken library, and passed.
The tester put that down, by reading, to this fix and to `owners` in `ComparedLibraries`. Undoing this fix did not end it, so it comes from `owners`, and is open too: `ComparedLibrariesTest.aSecondModelInASubfolderTakesNoLibraryAway`. A next try should skip inner folders for OLD alone, and exit 2 where a given library would be swapped between nested revisions.

Both are now mended by [another rule](tlast1-inner-model-takes-library-away.md).
