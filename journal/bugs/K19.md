# K19: work was lost after a power cut, and two checkpoints were incomplete

Case `K19`. A model found it in the project's journal.

**After a power cut, a `--no-reuse` job explored its finished configurations again.** Real, also with `--method` or `--spread`, and whenever a job lost its driver
together with the leader. Such answers are in no store, so only those two held them, and the checkpoints were deleted with the answer. Now the answer of a task that lasted
to a checkpoint goes into the catalog (`JobNotes`) before its checkpoints go, and stays until its job ends. A shorter task is still computed again, as is any beyond the 32 MiB of
answers that a leader keeps. The test is `ChangeOfLeaderTest.aLongTaskThatIsInNoStoreIsNotExploredAgainAfterAPowerCut`. It costs one write for each such answer.

**On 990 nodes two checkpoints proved incomplete.** Not run again. `many-nodes-on-one-machine.md` says that the one process that was lost held 17 machine labels. A checkpoint
is promised to survive the loss of one machine, and that was 17 at once. `disk-checkpoint-on-one-node` is another way to the same symptom, and has its own fix.

**Two tests changed with this.** `FenceWatch` wanted every answer to reach the very leader that passes it on. It now also allows one that an earlier leader wrote to the catalog,
and holds that write to the same rule. `SchedulingTest.aTaskThatLostItsOnlyNodeResumesOnTheGroupThatItDeserves` took the first attempt for the one on the node that it kills,
which further writes to the catalog made untrue. It now looks that attempt up.
