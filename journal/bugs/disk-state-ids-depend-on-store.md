# State ids depended on the store

Case `disk-state-ids-depend-on-store`. Found by a tester, which is a model.

- **How it showed:** One model file got other ids if a revision with another invariant had been exported first.
- **Cause:** States were ranked by their clocks in the order of whichever search had written the parts.
- **Fix:** `ClockOrders` derives the order from the model, as a search of that model would. Parts in any other order are rewritten, in batches of 16 MB.
- **Test:** `NumberedGraphTest.idsDoNotDependOnWhichRevisionWasExploredFirst`
- **Cost:** None in ten generated families, whose parts need no rewriting. With the parts of another revision, loading 1e9 states took 6.4 s of processor time instead of 5.4 s (`furnace`), and 13.3 s instead of 11.4 s (`plating`), in one run each. The numbering has version 2, so each Parquet digest is new.
- **What failed or was set aside:** The first fix used the order of the model's places. At 1e7 states that cost a tenth, which looked fine. At 1e9, `plating` took 60 s instead of 12 s, and `furnace` ran out of 256 MB.
