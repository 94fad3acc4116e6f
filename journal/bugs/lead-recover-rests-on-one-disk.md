# A recovery rested on one disk

Lead 3 of the catalog's rules, reasoned by a model and then reproduced in one process.

**How it showed.** The other members set their copies aside on first hearing of the new generation. If its source was lost before it had sent the data, a second
`catalog recover` found no copy, and offered `--start-empty`.

**Fix.** A node that has no log shows the command the copy that the last recovery superseded, and a recovery can start from that. Only a caller that holds a log supersedes a copy.
Refusing and naming the folder was the first plan, but would have left the operator to move folders by hand.

**Test.** `SupersededCopyTest.aRecoveryWhoseSourceIsLostAtOnceCanBeRunAgain`, for a node among the successors and one that is not.

The rules and their costs are in [old-members.md](../old-members.md).
