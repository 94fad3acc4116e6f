# One member's new address after a power cut stalled the catalog

Case `ops2-new-address-after-power-cut-stalls`, found by a tester that is a model.

- **How it showed:** All three ran with sound disks, and no leader came. Only a recovery helped, which ended all tokens.
- **Cause:** A founding waited for each member at its listed address, and `catalog add` needs a leader.
- **Fix:** If no election is possible, all members answer, and a minority does so with its copies at the file's new addresses, a member issues a list with those.
  Its edition is just one higher, and does not go by the clock, so that former members on old disks do not outrank their successors.
- **Test:** `MovedMemberTest.aMemberMayMoveDuringAPowerCut`.
