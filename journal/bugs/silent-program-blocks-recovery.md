# A program at a lost member's address blocked every recovery

A limit of 0.7.0 that a reviewer, which is a model, showed to be avoidable. The argument is in `../avoidable-losses.md`.

- **How it showed:** `catalog recover` refused, since that member seemed to run another release.
- **Cause:** Both read the greeting and hang up.
- **Fix:** `--gone NAME` takes the operator's word for it, also with `--nothing-restored`. The refusal names the option.
- **Test:** `OtherReleaseTest.anotherProgramThatHangsUpWithoutAWordDoesNotHoldUpARecoveryThatGivesItsMemberUp`. It replaces the expected failure, which demanded the opposite of `norDoesItGoOnWithoutThemWhereOneMemberIsUpgraded` on the same input.
- **Cost:** A false word lets two catalogs serve, as any recovery beside a majority does.
