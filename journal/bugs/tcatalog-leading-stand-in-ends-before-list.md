# tcatalog-leading-stand-in-ends-before-list: a stand-in that led ended before its removal was in the list

- **Found by:** a tester, a model.
- **How it showed:** It got `TERM`, removed itself and ended. After a power cut just then, all named members waited for it.
- **Cause:** Its successor issues that list. The hand-over ended as soon as the node's own run had.
- **Fix:** It goes on while the node is in the list that it knows, until a leader says that nobody is being released.
- **Test:** `HealingTest.aStandInThatLeadsStaysUntilItsSuccessorHasStoredTheListWithoutIt`.
- **Cost:** That node stops one election later.

The same tester showed that of five named members with two away, one stand-in stays after `TERM` (`tcatalog-released-stand-in-of-five-stays`). That is not mended: without it a write would have two copies where five members promise three.
The sentence of the manual that said otherwise was of the same day, and is corrected. A cold start without that stand-in takes `--nothing-restored`.
