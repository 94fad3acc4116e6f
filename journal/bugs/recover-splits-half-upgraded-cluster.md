# `catalog recover` split a half-upgraded cluster

Found by a tester that is a model. Its case is `operator7-recover-splits-half-upgraded-cluster`.

- **How it showed:** One of three members was upgraded, and its log advised a recovery. That made it the only member, beside the two that served.
- **Cause:** The command took members that refused its protocol for silent ones, as long as one answered.
- **Fix:** It changes nothing while such a member runs, and the log names that cause too.
- **Not built:** To go by the refusal alone. A proxy whose node is gone hangs up in the same way, and would bar every recovery. So the command also checks that a silent link stays open, as only a node's does.
- **Tests:** `OtherReleaseTest.norDoesItGoOnWithoutThemWhereOneMemberIsUpgraded` and `aProxyWhoseNodeIsGoneIsNoNodeOfAnotherRelease`.
