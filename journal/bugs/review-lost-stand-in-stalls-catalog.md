# review-lost-stand-in-stalls-catalog: the loss of a new stand-in stopped a running majority

- **Found by:** the reviewer of 0.7.0, a model.
- **How it showed:** With two of five dead, a worker was added and then lost. Three of six were left.
- **Cause:** The stand-in was added before the dead member was removed, which raised the majority. `catalog replace` had the same order.
- **Fix:** Of an odd number the silent member goes first, once a fit worker is there. It stays named until its successor is.
- **Test:** `HealingTest.aStandInThatIsLostAsSoonAsItIsAMemberStopsNothing`, `MemberPlanTest`.
- **Cost:** If `catalog replace` of a dead member fails halfway, that member is out until it returns. It had not counted anyway.
