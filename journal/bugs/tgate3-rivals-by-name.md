# The old model got the revision's type after a move

Found by a tester that is a model, in the mended gate. A model fixed it.

- **How it showed:** A revision renamed the model's folder, and either sorted a broken type into a subfolder of its library, or added one that overrides the vendor's. OLD was read with that type too, so the finding was "known", and the gate exited 0. The tester also suspected that a second revision in OLD's subfolder hides OLD's own types.
- **Cause:** Rivals were whole folders, compared by their files' paths, and a subset was none. But types are found by name, at any depth, and in the order of the libraries.
- **Fix:** `LibraryRivals` is gone. Each type or file of constants that a model really resolves, and that is not on its own side, is compared with what the model could mean instead (`TypeRivals`): namesakes in and around its checkout, the file that it hides in a later library, and a built-in type. A difference exits 2. With several revisions, OLD is also read beside each alone, and must get the same files.
- **Not chosen:** Borrowing without a word from each library that lies nearer to the other model. That gives OLD the vendor's type where both really share an override. A deep search of home folders for every library, which would meet each other 4diac workspace.
- **Wrong guess:** The first version took the vendor's file for harmless. But a revision may also remove an override, and OLD, whose library was not given, then got the vendor's file too.
- **Tests:** `RandomLayoutsTest` (600 seeded layouts: moved, renamed, sorted, nested, an override added or removed, types and constants), and `ComparedLibrariesTest`, where one message now names `old/types` in place of `old`.
- **Cost:** The folders around a checkout are listed, up to 20,000 entries each, if a model takes a type from outside its side. A stale copy of such a type there exits 2. With several revisions of a controller, OLD's files are collected twice for each. A difference in a type that the model does not name no longer stops it.
- **Left:** `work/types` with an added override, beside `work/control` and a `work/old` that has no types, cannot be told from a library that both share. The manual says so.
