# operator-sole-log-closed-file: one bit in a sole member's log lost everything

- **Found by:** the tester `operator`, a model.
- **How it showed:** The member set its only copy aside, and `catalog recover` found none.
- **Cause:** Damage anywhere but at the end of the open file counted as damage to the whole copy.
- **Fix:** The log is cut at the first bad entry or gap in any file, after the files are saved to `damaged-log`. Every member raises its `Watermark`
  as it applies writes and tells it in its `Standing`. While a mark lies beyond the best log, nobody is admitted until `recover`. A copy whose
  snapshot or group file is damaged stays in place until a sound one that reaches its mark has answered (`IdleCopy`). If its snapshot is whole,
  `recover` can start from it.
- **Test:** `DamageTest`. In `DiskFaultTest`, the sole member that lost its snapshot now keeps its files, and the test of a new leader that cannot
  start its file waits for that member's restart in place of its silence, since a member between two runs now answers.
- **Cost:** A rename for each batch of writes on every member. The mark's name gains a term; the old form is converted by one rename. A copy of an
  earlier release has no mark on several members, so at its first start the names of its log's files stand in.

A mark of an index alone was dropped: a deposed leader's uncommitted tail could pass it.

A damaged snapshot is [mended from a spare](sole-snapshot-damaged.md). A damaged entry that the snapshot covers
[no longer costs those behind it](remain-covered-damage-costs-later-entries.md).
