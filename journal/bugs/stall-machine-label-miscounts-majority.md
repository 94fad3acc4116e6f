# `catalog recover` overlooked a majority whose nodes ran with `--machine`

A lead of a tester, shown by a fixer; both are models.

- **How it showed:** The leader died, and the two other members took long to store their votes. With `--machine` on the nodes, the command started a new generation. Without it, the command refused, as it should.
- **Cause:** A member counted only if it told of itself just as the group lists it, label included. The group keeps the label with which the member was formed or added.
- **Fix:** Members are matched by name, as in the rest of the census.
- **Test:** `CensusTest.aMemberCountsWhateverMachineItWasStartedWith`. The case was also run on three processes.
- **Not looked into:** `Census.answers` compares labels too. That could matter only if the best copy is a backup on a node that it does not name as a member.
