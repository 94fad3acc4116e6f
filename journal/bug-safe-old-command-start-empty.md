# An earlier command's advice can start an empty catalog that supersedes the members

Case `safe-old-command-start-empty`. Found by the tester `safe`, which is a model. Still open.

- **How it shows:** An earlier release's `catalog recover --start-empty` names a node that still runs that release. An empty catalog starts there. Once the node is upgraded, it supersedes the members,
  whose copies stay in `set-aside`. If the command names no such node, it fails and changes nothing.
- **Cause:** Earlier commands take this release's nodes for dead, and give that advice: see [vault-other-build-command-says-start-empty](bug-vault-other-build-command-says-start-empty.md).
- **Why no fix exists:** Their words cannot be changed, and nothing tells that catalog from a rightful recovery before the upgrade.
- **Test:** `OtherReleaseTest.anEmptyCatalogThatAnEarlierReleaseStartedBesideTheMembersSupersedesNothing`, expected to fail.
