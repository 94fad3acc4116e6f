# breaknote-resumption-undoes-recovery: a member that was dead during a recovery revived the old catalog

- **Found by:** the tester `breaknote`, a model.
- **How it showed:** One member was killed, one paused, and the third recovered alone. While that was silent, the others returned and elected a leader. An ended token worked, and two results were denied.
- **Cause:** Our own [resumption from a note](../notes-in-memory.md) relied on a founding to close all members. A recovery closes only those that answer.
- **Fix:** The note holds the machine's uptime, renewed each second. A member resumes only within 30 s of it. A recovery that hears no majority, of the newest list or of its file, keeps asking for 30 s before it changes anything.
  So whoever resumes after the recovery ran after its start, and so did its witnesses, whose tickets are unbroken. That is a recovery beside a running majority (KL3), which has always made two catalogs.
  Nor does a member resume if its connection file names neither it nor a witness. So a restart with the rewritten file still ends such a second catalog.
- **Test:** `ResumptionTest.aMemberThatWasDeadDuringARecoveryDoesNotUndoIt`, once for the wait and once for the file. The other tests of the catalog's package recover without the wait, so that their timing is unchanged.
- **Cost:** Such a recovery takes 30 s, where it took 2 to 10. With one of three dead, a break of 30 s or more stalls the catalog, as in 0.5.0.

**What remains, by reasoning alone.**

- A restore on new machines ends with `catalog recover`, and so waits too.
- A restore at the old addresses does not wait, but the manual first stops every node, which leaves no witness.
- A recovery that hears a majority of an outdated list does not wait for later members of which it knows nothing. If one of those is just then restarting, they go on as they would have without the restart.
- A frozen virtual machine's uptime may stand still. One that is frozen in the middle of a member's restart counts as a paused member.

**Rejected on paper.** A new ticket after a pause misses a witness that was cut off. That the two had already served without the third shows nothing, since the third may have been recovered behind that very cut.
The file alone misses a member that starts with its old one.
