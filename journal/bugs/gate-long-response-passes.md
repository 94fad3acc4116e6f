# A very long `leads to` passed any bound

Case `gate-long-response-passes`. Found by a tester that is a model. It came with the fix of `stress-short-response-refused`, and b3480d6 has it; 22f48e5 gave no verdict.

- **How it showed:** A model of six states passed `within 5` with the value 0, though its first step takes 1.5e9 units. Others [lost their trace](gate-long-response-loses-trace.md). All had a longest time over 2^32, and a short cut.
- **Cause:** A time that is cut ends at `INFINITY`, as the stand-in for a node's end does. `Merger` then stepped past the end of the known node, and `Sets.appendAll` appended the word behind it.
  No interned set had such an entry before. The other two merges that use the stand-in stop by their first operand, and are sound.
- **Fix:** `appendAll` takes a start past the limit for an empty range. The keys of stored outcomes and graphs are raised, since such passes were stored.
- **Test:** `LongestTimeTest`, on seeded chains with short cuts. The earlier tests had no branch, so no union of a short and a cut time.
- **Cost:** Stored results are computed again.
