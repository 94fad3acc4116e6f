# The page said twice that a trace is left out

Found by a model that followed the manual as a new user. It has no case.

- **Showed:** "The trace is left out: the trace is left out, since..."
- **Cause:** The page put its own words before a reason that is a whole sentence.
- **Fix:** It shows the reason alone.
- **Test:** `WebPageTest.aTraceThatIsLeftOutHasNoSteps`.
