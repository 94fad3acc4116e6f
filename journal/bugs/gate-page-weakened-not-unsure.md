# The page did not call a revision that checks less unsure

Case `gate-page-weakened-not-unsure`. Found by a tester that is a model. It came with the fix of K3.

- **Cause:** The page judges a comparison in its own code, `standing.js`, which had not got the new rule.
- **Fix:** It has it now.
- **Test:** `WebPageTest.aRevisionThatChecksLessIsUnsure`.
