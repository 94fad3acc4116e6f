# Edits were told once for each pair of modes, and a rename as two edits

Found by a tester that is a model.

- **How it showed:** One edited switch filled the list. A renamed instance was "removed" and "added".
- **Cause:** Switches were compared after they were written out. Renames were sought only if something was lost.
- **Fix:** Equal edits to one statement's switches are told once. Renames are always sought, and told if that is shorter.
- **Test:** `RenamesBesideEditsTest.anEditToASwitchBetweenModesIsToldOnce` and `aRenamedInstanceAloneIsToldAsARename`.
