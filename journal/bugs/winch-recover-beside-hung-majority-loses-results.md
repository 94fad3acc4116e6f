# `recover` beside a majority whose disks hang lost what they acknowledged meanwhile

Case `winch-recover-beside-hung-majority-loses-results`, found by a tester that is a model. It came with the fix of [yard-frozen-follower-blocks-recover](yard-frozen-follower-blocks-recover.md).

- **How it showed:** The syncs of two members of three hung, and answered again while the third wrote the new generation. The two elected a leader and served until that superseded them. 322 of 730 acknowledged jobs got 404.
- **Cause:** The command left them out, but nothing kept them from serving, and nobody looked at them again.
- **Fix:** A commit in two phases, which the founder leads (`Handover`). Once the draft is written, it fences every node that it can reach, and then looks at each. If one holds more than it did and more than the chosen copy,
  or a holder that the command had reached is silent, the draft is deleted. A fence takes the guard's admission back in memory, so it waits for no disk, and a write that was under way is not acknowledged.
  It ends when the copy is superseded, or when the founder answers that it has given up (`Fences`). The command has no part in this, so it may be killed at any time.
- **Tests:** `RecoveryFenceTest.aRecoveryGivesWayToAMajorityWhoseDisksAnswerAgain` and `aLenderServesAgainIfTheRecoveryIsGivenUp`, both seen to fail before. The case passes: the command fails, and 0 of 555 are lost.
- **Not done:** Fencing before the copy is chosen. A founder that died at any time during a long copy would then leave the members waiting, and a majority that works again would be replaced for nothing.
- **Cost:** Two new calls and a field in `Restart`, in a protocol version that is not released yet. A recovery takes 3 s longer if a dead member's address swallows packets. The founder must reach all holders that the command reaches.
  Members whose fence is lifted start a new run, and must be admitted again.
