# Two runs of `catalog recover` that name different nodes make two catalogs

Left by the fix of [mast-second-recover-discards-recovered-catalog](mast-second-recover-discards-recovered-catalog.md), which a tester that is a model found. **Still open.**

- **How it shows:** All members are gone. One run names x, and another names y with the connection file as it was. Each starts a catalog. If they ever meet, the later one supersedes the other, whose copy stays in `set-aside`.
- **Why no fix exists:** The second run has its file, the silence of the members in it, and the answer of y. The first run has changed none of these: it could not reach the members, and nobody told it of y.
  So the second sees just what it would see had there been no first, and then it must recover. Only something that both runs must reach could order them. That is a majority of the members, whose loss is the reason for the command.
- **Where they do hear of each other:** A run that ends rewrites its file, so the next with that file finds x. The first catalog calls on all former members, so one that runs tells the second run of it.
  A node that both ask to seed refuses the one that was overtaken.
- **Not done:** The note beside the connection file could name the nodes of a run that was interrupted, or hold a lock against two at once. That helps only runs with one file, which then does not name the other catalog,
  so no client that uses it writes there. It does nothing for two copies of the file.
- **Test:** `UnavoidableLossTest.twoRecoveriesThatNameDifferentNodesMakeOneCatalog`, expected to fail.
