# What followed a gzip member was dropped

`front-gzip-tail-dropped`. Found by the tester `front`, which is a model. A cut or damaged later member, or appended text, let a shortened model pass.

- **Cause:** The JDK's stream takes an unreadable header for the end of the file.
- **Fix:** It was already fixed when the case was rerun: see `bugs/lead-gzip-cut-in-second-header.md`.
- **Test:** `SavedFilesTest`.
- **Cost:** None.
