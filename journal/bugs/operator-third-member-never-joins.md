# `catalog add` could not make a third member

Case `operator-third-member-never-joins`, found by a tester that is a model.

**How it showed.** With a few MB of log from the time of one member, n3 set its copy aside once a second, and the command failed after two minutes.

**Cause.** The first piece of the log named n1 alone, so n3 took its own copy for a backup of that time.

**Fix.** A newcomer keeps the roster that it joined with. The rule that judged by the size of the group is gone.

**Test.** `OlderMembersTest.aThirdMemberTakesALogThatStartsWithOne`.

The rules and their costs are in [old-members.md](../old-members.md).
