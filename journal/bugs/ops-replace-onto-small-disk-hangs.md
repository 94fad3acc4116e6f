# `catalog replace` onto a disk that was too small never ended

Case `ops-replace-onto-small-disk-hangs`, found by a tester that is a model.

**How it showed.** The command hung, and so did a second one that named a sound node.

**Cause.** Ratis gives up only on a newcomer that is silent for 20 s. This one took the first parts of each attempt, and the command waits for as long as a change is under way.

**Fix.** After the copy has broken off five times, the leader stops calling the newcomer (`Setbacks`). Ratis then gives up, and the command names the newcomer's error.

**Test.** `RepeatedChangeTest.aChangeWhoseCopyKeepsBreakingOffEndsAndNamesTheCause`.

**Cost.** A link that breaks five times during one copy adds 20 s before the next try. The command keeps trying for two minutes.
