# An interrupted `replace` or `recover` left a file that reached nobody

Case `operator-rerun-leaves-dead-file`. Found by a tester, which is a model: killed between the change and the rewriting of the file, neither command could be run again.

**Cause.** The file was written last. `recover` then refused the catalog that it had made, and `replace` knew only the member that had left.

**Fix.** Before `replace` removes anybody, it writes both nodes to `FILE.changing`, and the `catalog` commands also ask the members named there. That works even if the former member has been shut down since. `recover` writes the file and exits 0 if it finds a recovered catalog that has the named nodes and that the file does not show.

**Test.** `LocalClusterTest.aReplacementOfTheOnlyListedMemberThatBrokeOffIsFinishedByTheSameCommand`, `RepeatedChangeTest.aReplacementIsFinishedFromAnyStepButNotMadeTwice` and `aRecoveryThatTheFileDoesNotShowIsReportedAgain`.

**Cost.** The second `recover` cannot say which copy the first one kept.

The first fix wrote both nodes into the connection file itself. A file that was passed on meanwhile would then have named a member too many.

**The case's `run` no longer applies as it is.** It times its kill by waiting until the name `n1` has left the file `group`. That file now also lists former members, so the
script kills too late and exits 2. With that one condition changed to "`n1` occurs only once", both parts pass. In the project `LocalClusterTest` replaces it, and is stricter: it also kills the former member.
The tester `vault`, a model, checked the replacement and found it weaker: it did not rerun `recover` as a command, nor use the file afterwards. Both were added (`aRecoveryThatBrokeOffIsFinishedByTheSameCommand`).
A second tester, also a model, found that they still lacked the script's own two situations: a sole member, and a recovery onto a node outside the file.
`aRecoveryOntoANewNodeAndThenItsReplacementAreEachFinishedByTheSameCommand` has both.

Since groups are founded anew, the script's other signal never comes either: there is no second numbered folder, and no log says `Recovered`. So it waits 60 s, and the command has long ended.
With `Starting the catalog` in the new node's log, and `Leading` in the successor's, as its two signals, both kills come in time and both parts pass.
