# A composition never ended if its edges or a property outlasted each of its machines

Found by a model that audited 0.7.0.

- **How it showed:** With its node killed every 20 s, a composition with a `leads to` of a minute was at that property in every life.
- **Cause:** A save held the moments and whole modes' edges, and nothing of a plain net's count, the mode at hand or the property at hand.
- **Fix:** [Bookmarks](../bookmarks-in-a-composition.md) for the long loops, and milestones in plain saturation.
- **Test:** `BookmarksTest`, and the two former known issues of `SavedCountTest`. That of the edges was wrong, and is replaced as the entry says.
- **Cost:** Saved counts have version 4. A calm composition of over 15 s may spend a fifteenth of its edges and properties on saves. A search's judging is still not saved.
