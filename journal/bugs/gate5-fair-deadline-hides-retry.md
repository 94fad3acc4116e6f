# A later deadline of a fair step hid an endless retry

A model noted the suspicion, and another reproduced it.

- **How it showed:** A wider lft let a `slip` win a race that it had always lost. The old `fair` line ruled the retry out, and the gate passed.
- **Cause:** The lft of a `fair` transition was left out of the digest of a claim's cone.
- **Fix:** It is left out only if the revision's property has a `value`, which is measured over all paths, fair or not.
- **Test:** `HiddenByAssumptionsTest.aLaterDeadlineOfAFairStepMayNotStartARetry`, seen to fail before.
- **Cost:** Such an edit is unsure if the property has no longest time, even if it never had one.
- **Not tried:** A race that opens a retry which takes no time, and so leaves the `value` bounded.
