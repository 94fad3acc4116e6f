# One wrong clock kept an expired token, or ended all valid ones

A limit of 0.7.0 that a reviewer, which is a model, showed to be avoidable. The argument is in `../avoidable-losses.md`.

- **How it showed:** Under a leader whose clock was wrong, tokens were misjudged. A token was also dated by whichever member was asked.
- **Cause:** One machine's date was trusted.
- **Fix:** Heartbeats carry the date. `MemberClocks` bounds the members' median, by which the leader dates and judges tokens. While the answer depends on an unheard member, it is 503.
- **Test:** `TokenClocksTest`.
- **Cost:** A number in each heartbeat. With one member of three down and another clock wrong, tokens get 503.
