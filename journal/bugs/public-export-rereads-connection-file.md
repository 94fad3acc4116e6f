# A piped connection file was read twice

Case `public-export-rereads-connection-file`. Found by a tester, which was a model.

- **How it showed:** `export --cluster <(...)` called a sound file damaged.
- **Cause:** Each client read the file anew.
- **Fix:** `ConnectionOption` reads it once. The `catalog` commands, which rewrite it, refuse a pipe.
- **Test:** `ConnectionPipesTest`.
- **Cost:** None known.
