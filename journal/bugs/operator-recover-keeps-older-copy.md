# `catalog recover` kept an old backup, and gave up the complete copy

Case `operator-recover-keeps-older-copy`, found by a tester that is a model.

**How it showed.** n1 had a disk from when it was the only member, n2 was whole and n3 gone. `recover` kept n1's copy: 5 of 5 results were 404.

**Cause.** n1 had elected itself in a term from the clock, so its log ended at the highest position, and the command ranked by position alone.

**Fix.** Members and the command share one ranking, `Copies`, in which a copy that has missed a change of members comes last.

**Test.** `OlderMembersTest.anOlderDiskStopsServingForGoodAndIsNotRecoveredFrom`.

The rules and their costs are in [old-members.md](../old-members.md).

**A second cause.** The case showed once more on an overloaded machine. The command took n2 for gone, most likely since it had not answered one look within 3 s. `recover` now looks four times unless it finds a
leader, and goes by the look that most nodes answered. That costs 0.6 s, or 10 s if a machine is unreachable. Test: `RepeatedChangeTest.aRecoveryDoesNotPassOverAMemberThatMissesOneLook`.
