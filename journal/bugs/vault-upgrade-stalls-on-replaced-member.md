# vault-upgrade-stalls-on-replaced-member

- **Found by** the tester `vault`, a model. No release has it.
- **Showed:** a catalog that an earlier release had recovered onto one member, started with its first connection file, waited for ever for a member replaced long before.
- **Cause:** `StoredRoster.convert` took a larger file for a newer one. The earlier `recover` noted only the members of its own time.
- **Fix:** a recovered copy counts all of a file that names it as seen. Members that have caught up also learn each other's former members, so one that loses its disk and
  has an old file no longer stalls a restart of all.
- **Tests:** `UnknownPastTest.aRecoveredCopyOfAnEarlierReleaseWaitsForNobodyInAnOldFile` and `whatOneMembersOldFileNamesOutlastsItsDisk`.
- **Cost:** an old, recovered disk that an earlier release wrote does not wait for the members of a newer file. It did not in that release, and it now gives way when they return.
- **Left:** `convert` also counts a newer file of equal size as seen. Such a disk cannot tell "n3 replaced n4" from "n4 replaced n3" once its log is compacted, and waiting would stall
  ordinary upgrades. A member that is already empty at the upgrade, with a file that names a member of which no copy has a trace, stalls the start until it gets the present file.
  `UnknownPastTest` reproduces that, as expected to fail. The same files and disks arise if the name is a newer member's and the two others were replaced while down,
  and then [not waiting would start a second catalog](lead-two-replaced-members.md).
