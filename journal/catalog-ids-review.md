# Checking the catalog's ids, and trying to break them

A model that had not written [the design](catalog-ids.md) read each changed test beside its earlier form, listed the manual's promises, and tried them on real processes.

## The changed tests

| Tests | Judgement |
|---|---|
| `ChangingMembersTortureTest` | As strict. Its one change is a recovery after a restore, before which it asserts that nobody leads. Faults, seeds and the checked history are the same. |
| `CatalogHistoryTest` | As strict. The promised histories draw the same steps and get no operator. The others recover after a restore, as the manual now says, and draw no further random number for it. The histories without recoveries are a gain. |
| Those that restore a backup or wipe most members | As strict: a refusal is asserted first, and then the same data. `TokenHistory` does not assert the refusal, but its check of the tokens is unchanged. |
| A copied folder became an image | As strict. The image is the harder case, and the copy has tests of its own. |
| `OlderMembersTest`, `UnknownPastTest` | Stricter on answers. They wait for the operator in more cases, which the changelog says. |
| `LeftoverImporterTest`, `MergeHistoryTest` | The tests that went asserted that a final result is replaced or a job reopened, which is now forbidden. Every ending is still owed for its retention. |
| `ForeignCopyTest` | **Eased.** In a change of secret it no longer checked that the foreign folder stays untouched. That is back, and held. |
| `TokenLedgerTest` | **Eased.** A revocation from the other side of a recovery used to end the owner's earlier tokens, and the new test asserted that it ends none. That case is replaced, see below. |
| The eight scripts | Seven have a stand-in with the same claim. In `ops-merge-moves-catalog-out-of-reach` the returning disk names other members, which the named test lacked. `RestoredCatalogTest` has that now, and it held. |

## What was mended

| Defect | How it was found | Mend |
|---|---|---|
| **A merge dropped a revocation.** Recover, make a token for Ada, and revoke Ada with an old connection file on the majority that was cut off. The command confirms it. After the merge her token worked, where 0.6.0 ended it. | The changed test | Such a revocation is imported if it is dated after a token of that name that still counts. |
| **Two empty disks denied all jobs.** The third held the unused seed of the first founding, and `Founder` exempted such a seed even if the list said that the catalog had served. | Reading | An empty disk is no longer exempt. Deleting the whole exemption went too far, see [below](#checking-these-mends). |
| **A founding stood still for 30 s** | The unexplained history | Below |

Three rules for that revocation were weighed. Never importing it keeps a revoked owner in. Always importing it ends a token that was made anew after a restore, which is the common case.
Dates tell the two apart, and can only end a token: with wrong clocks the outcome is that of one of the other two rules. Both cases are among the limits, as is an expired token under a slow clock.

## The history that did not settle

The log of seed 11 has a member's `java.io.IOException` without a message, which is the timeout of a loan, 27 s into the 30 s that the test allows. Such lines stand in several other runs' logs, 30 s after a step that had to wait for them.
While a member waits for a loan it counts as busy, so the others neither found again nor report. Two ways lead to that wait:

- **The call is lost.** Other histories of that day show this. A loan's call is now repeated after 2, 6 and 14 s, and the first outcome counts.
- **The member borrows from itself.** If it has come to doubt the copy that it offered, it asks its own reader. If that cannot open the copy, it waits for the lock that the seeding holds. The member now fails that founding at once.

In seed 11 the call began 0.9 s after the network was healed, which fits the second way only. But the logs of four histories were mixed, and further runs did not meet it, so **this is inferred and not reproduced**. `SeedingTest` has both ways.
After both mends, all 36 histories of seeds 1, 2 and 11 to 14 passed on a busy machine, and no loan timed out. None of them borrowed from itself either.

## The id on links

A worker's request for a session names its catalog, and a leader that is not that catalog or its successor refuses it. All orders, checkpoints and peers of a worker come through that session.
The catalog's own calls and the commands had the id already. The handshake stays without it: a recovery must talk to several catalogs, and a replaced one stops only because it can hear of its successor.

## On real processes

Each result was recorded as the client got it, and compared at the end.

| Case | Outcome |
|---|---|
| One member is recovered. The other two, with jobs that it lacks, then serve under the old file, take the same key for another model, and revoke a name. Then all meet. | All 11 results are unchanged. The revoked name's tokens of both sides get 401, and another's works. A worker with the new file was refused by the old side, and joined the new. |
| One backup is restored twice, by the runbook. Four later disks of the two lost histories return out of order. The leader, the holder or all are killed within 0.3 s of each merge's start. | Nothing is served before `catalog recover`. All 85 results are unchanged. The revoked, the expired and the lost history's token get 401. |
| An upgrade from 0.6.0, and a power cut after which one member has another cluster's disk | Nothing is lost or foreign, and `status` lists the copy. |
| The backup from before that upgrade is restored | It starts without step 4 and denies the later jobs until their disk returns. The revoked token stays ended. The runbook and the limits now say so. |

Clusters of the other five releases were upgraded in place, and were whole, also after a later power cut. Wrong clocks were tried only in the ledgers' tests.

## Checking these mends

Another model, which wrote none of the mends above or of [the wait for slow syncs](slow-syncs.md), read them for losses. It found none, and these lesser faults.

| Fault | Mend |
|---|---|
| **A new cluster stalled until `catalog recover`** if its first founding had seeded only one member, which then restarted. A seed's label says at once that the catalog has served, so the guess that a broken founding needs no exemption was wrong. | Beside an unused first seed, a member that holds just what `cluster form` wrote has lost nothing. An empty disk still counts as a loss. Marking the formed copy as an original was rejected: two disks that were formed again would then vouch for any old copy. |
| **A hung follower kept an idle leader in office** without a majority, until its next write. The follower answered for ever that it was appending. | It says so only for the 30 s after which a disk is taken to hang. |

That model judged the assertion that was replaced in `TokenLedgerTest`. **The replacement was not as strict.** It is stricter on a later revocation, but it tried only clocks that agree, where the old one had them an hour off either way.
With the other catalog's clock ahead, an earlier revocation now ends a new token. That is the right side to err on, since the token can be made again and no rule without dates tells the two cases apart.
A further test has both skews again, and shows that other owners and a token made after the merge are untouched. The case is among the limits.

## Why the rest stays

Apart from that exemption, a search for members without a caller found only Ratis's overrides and one that tests use. What the review expected to go still carries a promise:

| Code | Without it |
|---|---|
| `Founder`, `Resumption`, `Notebook`, `OlderDiskWatch` | 6 of 93 cold starts deny a result, and an only member's older image goes unnoticed |
| `leftover`, and a new leader's wait for it | The operator imports by hand, and meanwhile a job is denied or runs twice although a running node holds it |
| Receipts, and the `merged-` folders | A copy that was merged into a history that a restore then cuts off is not merged again |
| `recoveredUpTo`, `Claims`, the ranking in `Holding` | The six releases stored no id, and images of whole disks fork within one |

## A third reading

A third model read the two mends [above](#checking-these-mends), and took each out again. Each one's test then failed, at its own assertion.

| Mend | Judgement |
|---|---|
| A broken first founding is repeated | **Right.** It exempts a member only if the best copy of all has never held a write, and the member holds just what `cluster form` wrote. One loss is left: a member that was seeded and never got an entry, beside two disks that were lost and then formed again. The catalog then starts empty without asking, as it does if all three are formed again. No disk holds those jobs. |
| A hung append is no sign of life | **Right.** It only makes a leader give up sooner, and no acknowledgement depends on it. |

**The eight scripts** that restore a backup all passed again with `catalog recover` in their set-up. They cannot pass without it: they need a catalog to serve from disks that may lack acknowledged jobs, and it would then deny those.

**The script of an interrupted `catalog replace`** breaks in its set-up. It kills the command once a copy's label names the new member and not the old. But a label is written when its copy is made or started, so after the change both still name only the old member.
With the old connection file put back after the command in place of that kill, running it again mends the file. The half about `catalog recover` passes as it is.
