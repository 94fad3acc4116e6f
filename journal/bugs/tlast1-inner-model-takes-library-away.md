# A second revision in a subfolder took a revision's library away

Found by a tester that is a model. A model fixed it.

- **How it showed:** `check new/main.tnces new/cell/main.tnces --library new/cell/types --against old/main.tnces` read the first model with `new/types`, and passed a broken type. Two revisions within OLD's folder were refused.
- **Cause:** Each library was given to the nearest revision, and all other models got a guessed copy of it. So a revision's types depended on the other revisions.
- **Fix:** Each revision is paired with OLD alone. A library is swapped only for the same path in the other checkout. All guessing is now in `LibraryRivals`, which never picks a folder: it can only stop the command, until the user names the folder. OLD hides all revisions, and must get equal files from each pair.
- **Not chosen:** Checkouts that begin where the paths fork, which fails for `work/plc` against `work/old/plc`. Rivals by the folder's name alone, which passes a model that moved while its library was renamed. A search of all that surrounds a model, which would meet every other 4diac workspace in a home folder.
- **Tests:** `ComparedLibrariesTest`. Four layouts of a moved model with one library and an edited type went from exit 1 to exit 2 there.
- **Cost:** A moved model whose library was edited too needs both libraries named.
- **Left:** A model that has moved, and whose library was also renamed and lies more than one level from the model's path, has no rival. Both models then get the given library.
