# One damaged copy that was slow to read kept the catalog from starting

Case `ops1-damaged-slow-member-blocks-start`. Found by a tester, which is a model.

**How it showed.** There was no leader after 120 s, and no log said why.

**Cause.** A founder waits 5 s for a reading. Only a sound copy's outcome was remembered for its next try.

**Fix.** Damage is remembered too, for ten times as long as the reading took. The founder logs whom it waits for.

**Test.** `DamagedLeftoverTest.aDamagedCopyThatIsSlowToReadIsNotReadAgainAtOnce`.

**Cost.** A disk that has been mended is noticed that much later.
