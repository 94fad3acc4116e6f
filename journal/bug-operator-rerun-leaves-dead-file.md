# An interrupted `replace` or `recover` left a file that reached nobody

Case `operator-rerun-leaves-dead-file`. Found by a tester, which is a model: killed between the change and the rewriting of the file, neither command could be run again.

**Cause.** The file was written last. `recover` then refused the catalog that it had made, and `replace` knew only the member that had left.

**Fix.** `replace` also writes the file while both nodes are members, so it always names one. `recover` writes the file and exits 0 if it finds a recovered catalog that has the named nodes and that the file does not show.

**Test.** `RepeatedChangeTest.aReplacementIsFinishedFromAnyStepButNotMadeTwice` and `aRecoveryThatTheFileDoesNotShowIsReportedAgain`.

**Cost.** The second `recover` cannot say which copy the first one kept.
