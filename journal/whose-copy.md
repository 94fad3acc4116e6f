# Whose a copy of the catalog is

## The problem

A label names the certificates under which its catalog has run. That fails in both directions. After a change of secret, or an upgrade from 0.3.0 or earlier, no label names
the present one, and another cluster's folder looked as good as the own. And an own disk that shared no certificate was passed over without a word.

## The rules

| Question | Rule | Where |
|---|---|---|
| Which lists of members are one catalog's? | Those that share a certificate, or have none. Others are never merged. | `Listing.choose` |
| Which catalog takes on a new certificate? | The one on most members' disks, whatever the silent members hold. A tie waits for the operator. | `Claims` |
| And in a recovery with a tie? | The only list that has all of the file's members, or of those the only one with a certificate. Otherwise it is refused. | `Claims.forRecovery` |
| Which copy may a group start from? | One with a certificate before one without, and that before one whose label is lost. Copies of one group vouch for each other. | `Holding.credible` |
| Whose is a copy with a damaged label? | That of the list stored beside it. So no list is stored beside a copy that is not its own. | `HeldCopy.of` |
| Which copy is merged? | One with a common certificate, one with a common record of a job or token, or one that the operator accepts. | `LeftoverCollector` |

A job's record holds its time of submission to the millisecond, so two clusters never write the same one. That makes a wrong vote cheap: if the loser was this catalog's
after all, it nearly always shares a job, and is merged before the leader serves. The earlier journal rejected the vote because the loser would have stayed unmerged.

## Options that were dropped, on paper

- **Always stall between two claims.** The test from 0.4.0 demands that two own copies serve beside one foreign folder.
- **An id of the cluster that outlives its secret.** No existing disk has one, and an empty start cannot know it.
- **Merge only on the operator's word.** Every upgrade from 0.3.0 would then list each member's old copy as doubtful.

## What is left

Two clusters of 0.3.0 or earlier with a member of the same name and address have labels that nothing tells apart. Their jobs do: [most nodes' copies outvote another](bugs/KL6-both-early.md). A recovery's last tie-break can pick a foreign folder that has exactly the file's members. A cluster that began as a backup of this one counts as this one.

## A test whose demand changed

`OtherReleaseTest.aCatalogThatAnEarlierReleaseStartedBesideTheMembersIsMergedWithTheirs` has a copy without a certificate that was started empty. Nothing tells it from another cluster's,
so in one of six orders it is now listed, and the test accepts it as an operator would. It still demands the jobs of both sides.

## Wrong steps

The first version passed over every copy without a label if a labelled one was there. `ChangingMembersTortureTest` then missed acknowledged writes once, after a start under disk errors. By reading, a failed read of the label
had let an older copy on the same disk win, and `UnknownPastTest.aMembersLaterCopyWithoutALabelIsNotPassedOverForAnOlderOne` showed that path. Such a copy on a member now holds a founding up, and its label is read again.

A method `Roster.isBlank` became a stored field, since Jackson takes it for a getter, and no label could be read back.

## Tried

Both torture tests passed with seed 2 and three rounds. `CatalogHistoryTest` passed 23 of 24 histories with seeds 3 to 10, among them all eight with damaged files and new secrets.

The one failure, seed 9 under the promised faults, found no leader for 35 s. An unrelated test in another process stalled in the same seconds, and both ended within 0.2 s of each other,
so the machine's disk had most likely stood still. The same seed then passed 70 times of 70.
