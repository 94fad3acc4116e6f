# disk-log-never-scrubbed: the running check left out the log

- **Found by:** the tester `disk`, a model.
- **How it showed:** A flipped bit in a follower's log was not noticed in 270 s.
- **Cause:** `TableMachine.scrub` went through the snapshot's files only.
- **Fix:** `Scrubber` reads the whole log and the group file each minute, beside one file of the snapshot. On damage in the log the member writes a
  snapshot from memory and starts its run again, so even a sole member loses nothing. The group file is written anew from memory.
- **Test:** `DamageTest.rotInTheLogOfARunningMemberIsMendedWithoutLoss`, `rotInTheGroupFileOfARunningMemberIsMended`.
- **Cost:** A read of the log each minute. A member that mends its log must be admitted again, as after any restart.

Left open: the check reads through the page cache, so it misses rot under pages that are still cached.

A model rechecked that by reading: it is still so. No promise says when rot is found, and the first read from the disk finds it, so it has no line in the README.
