# Seven broken revisions passed behind switches that looked harmless

Cases `breakgate6-*`, found by a tester, a model. 0.5.0 passes them too.

- **How it showed:** `--against --new-only` exited 0, though each revision fails once nothing is urgent.
- **Cause:** The [further check](../trial-of-urgency.md) was skipped if the next mode had the same claim. That mode can lack the wire, allow the loss, end the wait or hand a jam back.
  Also, a top-level `live` and an event's senders were not watched, and a claim's causes could share a digest with the guard's.
- **Fix:** Each claim has a further obligation, `URGENCY`, that counts a switch whatever the next mode asks. The watches are added, and the digests kept apart. The comparison's rules have number 6.
- **Test:** `SeeminglyHarmlessSwitchesTest`. Two cases of `ObligationsTest` now expect the trial's remark too, which another model read and found as strict.
- **What failed:** Demanding unchanged causes of a wait for modes left nearly all of a generated night unsure, so only their wires must stay. Passing the obligation on to new modes barred them from restarting a wait, which the manual allows.
- **Cost:** More claims are checked a second time, which was not timed. The night of seed 1 has 28 unsure revisions of 100, as before.
