# A stored finding showed no steps if its model is now refused

Row KN14. Found by a tester, a model.

- **How it showed:** After an upgrade, the page and `result` gave only the reason for the refusal.
- **Cause:** Both told the steps by playing them on the model.
- **Fix:** Without the model they show what the result stores: each step's time and what fired. The timeline's reply is 200, not 409.
- **What failed:** The first text left out the loop and further findings (`newuser-stored-loop-not-told`).
- **Test:** `MisreadJobsTest.aStoredLoopIsToldThoughItsModelIsNowRefused`, `MisreadJobsTest.aStoredFindingHasItsTimelineThoughItsModelIsNowRefused`
