# A recovery that had reported failure superseded the live catalog when its founder returned

Case `winch-failed-recover-supersedes-later`, found by a tester that is a model. **One form is still open.**

- **How it showed:** The founder crashed with the new generation in place, before it had called anybody. The lender got room and served. When the founder was started again, 154 of 173 acknowledged jobs got 404.
- **Cause:** The old members knew nothing of a generation that already existed.
- **Fix:** They are [fenced](winch-recover-beside-hung-majority-loses-results.md) before it exists, and store that in `fence` as soon as they can write. They wait until the founder returns, or until
  `catalog recover` is run again, as the command and their logs say. That recovery ranks above the one that they wait for.
- **Tests:** `RecoveryFenceTest.aLenderWaitsForAFounderThatHasMadeTheGenerationAndToldNobody` and `anotherRecoveryEndsTheWaitForADeadFounderAndRanksAboveIt`, both seen to fail before.
- **The case:** Its set-up demands that the lender resumes by itself, which is now what must not happen, so it stops there with exit code 2. Without that one demand it runs on, its own second `catalog recover` succeeds, and 0 of 180 jobs are lost.
- **Cost:** If the founder dies between the fence and its first call, the catalog stalls until the operator acts. There is one new file, which exists only during such a wait.
- **Still open:** A member that is stopped before its disk has taken the note forgets the fence. Like any former member with the old connection file, it can then serve until the new catalog reaches it.
  Test: `aLenderThatIsStoppedBeforeItsDiskHasRoomStillWaitsForTheFounder`, expected to fail.
- **Thought through, and not built:** A fence that runs out brings the loss back, since a silent founder may have made the generation. A founder that gives its generation up on finding an old leader would also give way to
  old disks that the recovery was meant to supersede.
- **Checked** by `check`, a model that wrote neither fix nor tests. The replacements are as strict.
  - The changed script differs in one line: it reports whether the lender resumes, and no longer demands it. With f9ae9630 the lender resumes and 154 of 168 jobs are lost (exit code 1).
    With b39cbbb5 it waits, and 0 of 161 are lost. If the operator does not run the command again either, the founder serves on its return, and 0 of 20 are lost.
  - The script alone would not notice a lender that never serves again by itself, nor one that resumes without a loss. The tests demand more: that it stalls, and that it serves again if the recovery is given up.
  - Both tests fail with the commit before the fix, because the lender leads. They lose the founder's first call instead of killing it inside the command, so only the script sees the command's exit code 3.
