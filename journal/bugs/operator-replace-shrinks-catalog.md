# `catalog replace` onto a member shrank the catalog

Case `operator-replace-shrinks-catalog`. Found by a tester, which is a model: with `--machine`, naming a member as the successor left two members of three, and exit 0.

**Cause.** A replacement that broke off was told from a mistake by whether the connection file listed the successor. That failed for another label, and for any old file.

**Fix.** The leader notes the pair in the catalog before it adds the successor (`Successions`), and a member is removed only under that note. The file has no say. A node has one note, so two commands that name it at once remove one member.

**Test.** `RepeatedChangeTest.aMemberIsNoSuccessorWhateverTheFileSaysOfIt` and `aReplacementIsFinishedFromAnyStepButNotMadeTwice`.

**Cost.** A replacement that an earlier release left half done must be finished with that release.
