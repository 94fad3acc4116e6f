# Which of the "unavoidable" losses could be avoided

## The problem

The limits of 0.7.0 began with "No design can prevent these losses". A reviewer, which is a model, showed on paper that this was untrue of several rows, and gave an idea for each.
Each idea was reasoned through against the code. Only the chosen options were built, and each has a file in `bugs/`.

## Tokens

**Revocations of another catalog.** A revocation there and a token here are concurrent, and only clocks can order them. So a merge must sometimes keep a revoked token, or end a good one.
We tried to find a cause that orders them, such as "that copy was dead when this catalog was recovered". No copy can show that: one that is cut off and serving has the same bytes up to then.
It now always ends the token, which costs one command. That undoes the fix of `ops1-merge-ends-new-token`, knowingly.

**Tokens of 0.6.0.** The idea was an expiry that the upgrade writes. That is unsafe: an image from before the upgrade is upgraded again, and gets a new term each time.
The expiry is now computed from the grant alone. The price is that a token may end at the upgrade without any grace.

**The median clock.** A median of the clocks *heard* is unsafe just after an election, when the leader has heard only itself or one other. So the leader keeps two bounds:
the latest date that a majority of all members has reached, and the earliest that a majority has not passed. It answers only if the expiry lies outside them.
A member's last reading outlasts its session, so a member that dies takes no vote away from this lead. Workers have no say, since they are many and are set up with less care.

## A client that has seen more

The idea was to cache the log's position, and to compare it with the cluster's. That misses the very case. Every cold start founds a new group with a higher serial, also on an old image,
so the cluster's position is soon *later* than the client's. To be exact, the catalog would have to keep where each earlier group ended, and through merges too.

A command now keeps a receipt for each job that it submits, and the reply for an unknown job says how long jobs are kept. A job that is unknown and younger than that is lost.
This needs no state in the catalog, and the error ends by itself when the later disk is merged.
It stays silent to other machines, to programs that use the API, and in a list of jobs. A client's word does not end the tokens: any holder of one could then end them all.

## Whose folders they are

A random id beside `credentials` was the idea. The digest of the cluster's first certificate is as good, and every list of members has it already, so no stored format changes.
The id only ever makes a list foreign, and never akin: a file that was copied for a second cluster must not have the two merged.
So a catalog that never ran under its first certificate needs one `catalog recover` after each change of secret. That is so if the secret was changed before the first start, or before an empty start.
Files of earlier releases have no id, and none can be added: at the time of the doubt, only the folders could say what it is.

**Copied folders of 0.6.0 or earlier.** To ask at every upgrade would stall each upgrade in place, and an operator who is always asked learns to say yes.
The nodes already tell a copy by its marks or its dates, and end the tokens for it. They now wait for `catalog recover` on the same evidence, as for later releases.
Left is a whole data folder of 0.5.0 or earlier that was copied without its dates, which no file tells from the original.

**A seeded member beside two that were formed again.** It looked like a first founding that broke off. To drop that exemption had once stalled new clusters.
To serve only once all members have an entry would stall a new cluster that loses one. A first founding now leaves the reservation of serial 1 on a majority, which a disk that was formed again lacks.
If all members are formed again, the operator has made a new cluster, and only the receipts can tell.

**A program that hangs up at a lost member's address.** It does all that a node of another release does, so only the operator can tell. `catalog recover --gone NAME` takes that word for one node.

## RATIS-2761

In 3.3.0 an election locks the wrong object, so it can raise the term beside an incoming call. We read the source of that tag, and built nothing.

- A member can vote for itself and for another in one term. But the call that grants the other vote makes it a follower under the division's lock, and `changeToLeader` needs that lock and the role of a candidate. So its own vote never counts.
- Its vote can be overwritten with itself, which only refuses more. It is cleared only by a call that raises the term, and those run one at a time.
- It can raise the term just after it has become a follower. That costs an election.
- Two threads can write `raft-meta` at once. If one fails, Ratis closes, and the member starts a new run. Nothing relies on that file, which each run writes anew.

So it costs time and no write. The guard that lets one call in at a time stays, with `OneCallAtATimeTest`, and the second point depends on it.

## What stays in the table

| Row | Why no design helps |
|---|---|
| A recovery without the holders, or beside a majority that is cut off | Cut off looks like dead, and a person has chosen to go on. |
| Older images of most members' disks | All that the nodes can read is what they read at a start that had to work. Only others can remember more: workers of an only member, and now commands. |
| A revoked token returns with such images | The same. Only a date outlasts them, and every token now has one. |
| Two endings of one job | Both were shown, and an id has one final result. |
| A revocation reaches the other catalog | The two exchange nothing until they meet. |
| Most clocks are wrong | There is no other source of the date. |
| An old connection file | It is all that the nodes know of the secret. |
