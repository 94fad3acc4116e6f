# `export` put JSON in front of its graph

`front-export-spoils-own-output`. Found by the tester `front`, which is a model. It also overwrote its table under a second name, for which see `bugs/lead-export-same-file.md`.

- **Cause:** `--json` was not counted as a use of standard output.
- **Fix:** It is refused if the graph or the markings go there, under any name.
- **Test:** `OutputFilesTest.standardOutputCannotTakeBothAGraphAndJson`.
- **Cost:** None.
