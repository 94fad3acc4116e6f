# Returning members brought back the tokens that a recovery had ended

Case `ops3-fast-clock-undoes-recovery`, found by a tester that is a model.

- **How it showed:** A leader with a fast clock changed the members. The operator recovered on a node that had missed this. The others returned, their list won, and all earlier tokens worked again.
- **Cause:** A recovery's gap stands for a revocation of everyone, but a merge took only the plain revocations.
- **Fix:** A merge takes over a copy's last gap, unless the catalog has that or a later one. A founding that meets a recovery which its list has missed leaves a gap at once. The log says that all tokens have ended.
- **Tests:** `TokenLedgerTest.theRecoveryOfAMergedCopyEndsAllTokensOnceHoweverItIsPassedOn` and `OverruledRecoveryTest`, seen to fail before.
- **Cost:** Tokens must be made again after a copy is merged that was recovered or restored later than the catalog.
- **Still open:** The returning members' list still wins, so tokens made since the recovery end too (`OverruledRecoveryTest.theRecoverysMembersStay`).
  To let every recovered list win would hand a sound cluster to any old disk on which a recovery was once tried. That was not built.
  And if both sides were recovered without seeing each other, clocks tell which was later (`TokenLedgerTest.theLaterOfTwoRecoveriesCountsWhateverTheClocks`).
  To take every gap would end the new tokens at each merge after a broken founding, or after two catalogs were joined.
