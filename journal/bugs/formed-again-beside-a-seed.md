# Two disks that were formed again started empty beside an unused seed

Found on paper by a reviewer, which is a model. The argument is in `../avoidable-losses.md`.

- **How it showed:** One member was seeded and got no entry. The other two took jobs, were lost, and were formed again. The catalog started empty without asking.
- **Cause:** That looked like a first founding that broke off.
- **Fix:** A first founding leaves a reservation on the disks that it meets. A formed disk without one counts as lost.
- **Test:** `RestoredCatalogTest.aFirstFoundingThatBrokeAfterOneSeedIsRepeatedWithoutTheOperatorUnlessTheOthersWereFormedAgain`. Its set-up now keeps the reservations that the real founding wrote.
- **Cost:** One small synced write at the first start.
