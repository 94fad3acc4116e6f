# A very long `leads to` lost its trace

Case `gate-long-response-loses-trace`. Found by the tester `gate`, which is a model. It came with the fix of `stress-short-response-refused`, and no release has it.

- **How it showed:** A failing `leads to` had no trace, in models with a longest time over 2^32 and a short cut.
- **Cause:** That of [gate-long-response-passes](gate-long-response-passes.md): a merge of two sets read past the end of a node.
- **Fix:** The same.
- **Test:** `LongestTimeTest`.
