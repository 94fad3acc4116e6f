# The order of two instances decided whether a lemma applied

Case `open-order-of-instances-loses-lemma`. Found by a tester that is a model.

- **How it showed:** A `leads to` along a row of twenty stations stayed open, and was proved once a crane and a kiln changed places in the text.
- **Cause:** A lemma's region is a decision tree over observables. It ended with "false" once a branch had no sure value, so it said "no room" where it meant "full". The next slice showed only "full".
- **Fix:** The tree ends only when all observables have been asked. The region is then "none of the unsure values", in any order.
- **Test:** `OpenVerdictsTest.theOrderOfTwoInstancesChangesNoVerdict`. `ProgressLemmasTest` holds each region against the listed graph.
- **Cost:** A region's formula may be longer. That [became a bug of its own](lemma-regions-grow-without-limit.md), and only small regions are still exact.
