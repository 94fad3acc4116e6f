# The history of a line took a verdict away

Case `reuse-history-loses-verdict`, found by a tester (a model).

- **How it showed:** A revision past `--max-states` failed on a warm store, and was composed in a second on an empty one.
- **Cause:** With a forecast of exploration, composition got its turn after a failed search only for a lack of room, and the limit on states did not count as one.
- **Fix:** It counts. The leader is not told that more nodes would help. A history that cannot be read or written is passed over.
- **Test:** `MethodRaceTest.aLineThatWasSearchedIsComposedOnceItHasMoreStatesThanASearchMay`, `WarmStoreTest.aValueThatFillsTheHeapCostsNoVerdict`.
- **Cost:** A task that passes `--max-states` fails later, by composition's last chance: 2 s to 1 min, or longer while it leads.
