# With one of three dead, a restart of another stalls the catalog

Case `operator-K12-one-dead-one-restart`, found by a tester that is a model. **Fixed for a restart of the process [within 30 s](breaknote-resumption-undoes-recovery.md), and open for a longer break or a restart of the machine.**

**How it shows.** One member is killed, and another restarts on its own whole disk. Nothing is served until the operator recovers.

**Cause.** A restarted member could not tell that its disk was the latest, so it needed a majority without itself.

**Fix.** It goes on from a [note in its machine's memory](../notes-in-memory.md), if the running members bear that out. The costs are there. The argument below was first taken to cover every restart, which was wrong.

**Test.** `ResumptionTest`, and the runs of `TortureTest` and `CatalogHistoryTest` that keep the memory. The case passes.

**Why no fix exists after a restart of the machine.** Let A and B acknowledge a write while C is cut off. A dies, and B returns on an older disk. B and C then see just what they see after a clean restart of B, and serving would lose the write, with only one bad disk. So serving here and bearing an older disk exclude each other, and a stall is the lesser harm. A note of a clean stop does not help: it is in every backup. Trusting a leader that stayed up does not either: C may have led on, cut off, while A and B elected another. C could rule that out only by clocks, and a paused process or machine breaks those.

**What was done.** Nothing is lost, and `catalog recover` keeps the better of the two copies. The log line now names that command. Five members bear one dead and one restart.

**Test of the rest.** `UnavoidableLossTest.oneOfThreeMayRestartWhileAnotherIsDead`, expected to fail.

**After a power cut (KH2)** the same holds for any size. Let A, B and C of five acknowledge a write. A stays down, and B and C, a minority, return on older disks. The four then see just what they see
if that write was never made. To go on would give up the promise that a minority of the disks may be lost. `UnavoidableLossTest.fourOfFiveGoOnAfterAPowerCut` is expected to fail.
