# Another cluster's folder took the catalog over in an upgrade or a change of secret

Known to the project, and listed again by a reviewer, which is a model. The reviewer also suspected damaged labels.

**How it showed.** The folder's members served, and confirmed jobs were denied. 0.4.0 did not have this fault.

**Cause.** Two lists that both named one of the file's members were merged, and the newer won. A copy with a damaged label was given the file's members.

**Fix.** See `../whose-copy.md`.

**Test.** `UnknownPastTest.oneForeignFolderDoesNotSupersedeTheCopiesOfAnEarlierRelease`, unchanged but for its mark. Three new tests in `ForeignCopyTest`.

**Cost.** One copy against one other now waits for the operator.

**Left.** Two clusters of 0.3.0 or earlier that share a member's name and address (`aForeignFolderThatIsOfAnEarlierReleaseTooIsLeftOut`).
