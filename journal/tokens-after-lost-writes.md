# Tokens after lost writes

## The problem

Once `revoke` has returned, its tokens must do nothing more. Testers, which were models, brought them back by a merge, a recovery and a restore,
and used them in open requests. This replaces two choices of `tokens.md`. The options below were judged on paper, and only the chosen ones were built.

## Knowing that a revocation may be lost

No copy can show that a revocation never happened. So merges take no grants, and a founding that may have lost writes ends all tokens.
But a restore and a power cut take the same path, on the same bytes.

| Option | Judgement |
|---|---|
| End the tokens at every founding | Every restart of an only member would cost 120 new files. |
| Only at `catalog recover` | Misses a restore. |
| When most members have no copy | Misses an only member, and a backup that is put on all three. |
| A file beside the catalog, which a restore empties | Misses a restore of the catalog alone, and of the whole data folder. |
| **A mark that no copy keeps** | Chosen. An empty file is named after its own inode and time of birth. |

The time of the last change would also do, but `chown -R` moves it. The inode alone does not, since a file system may use it again at once.

A member marks its copy when it seeds it, and whenever it has caught up. It vouches for a copy that has its mark and reads to its end.
Every acknowledged write is on a majority, so none is lost unless a majority does not vouch. Then the seed gets a key under `catalog/gap/`, which counts as a revocation of everyone.
It is in the seed, so no crash can leave a catalog that serves without it. Dropping the grants from the seed was the first plan, but `revoke` must still know the name.

## Whose a mark is

A move or a hard link keeps a mark. The first design therefore made marks void wherever it met a copy that had become old, and marked a copy of 0.5.0 at the first start.
Testers broke it three times: a copy that is out of reach cannot be made void, and a first start may be refused at many points.

Now the file `DATA/catalog-marks` names the marks that are the node's own, and no mark is ever made void. A seed adds its mark, and a member that has caught up keeps only its newest.
A data folder without that file believes only copies without a mark. So an upgrade is no step of its own, and nothing can use it up. A new data folder starts with an empty list.
A copy without a mark is not believed if its label was last changed before its birth, which gives away `cp -a`, `tar` and `rsync -a`.

It costs two small synced writes when a member catches up. A catalog that is moved into another data folder now counts as copied.

## Holes in a merged log

Nothing tells what a damaged entry held. To end all tokens at every damaged leftover would let one bad disk of three do that after a power cut, so that was dropped on paper.
A hole can hide a revocation only in a copy that went its own way. Gaps, grants and revocations are never deleted, so one that the catalog lacks shows that, and all tokens then end.
Every recovery and restore leaves a gap on its side, so this covers all forks but those of the next section.

## What is left, and why

- **Snapshots of most members' whole disks.** All that these nodes can read is what they read at the start that followed the snapshot, where the tokens had to work. Only ending the tokens at every founding would do.
  An only member is now told by any node that saw more, and then ends them. `TokenHistoryTest` has the rest as a known issue.
- **A whole data folder of 0.5.0 that is moved back, or copied without its dates,** looks like an upgrade. `BirthmarksTest` has that as a known issue.
- **A majority that serves on, cut off, beside a recovered catalog** hears of nothing until the two are merged.
- **An old secret.** The restore empties every `DATA`, and puts the old connection file on all nodes. That is the very input of a restore with no change of secret, in which that secret must work.
  A restore that always drew a new secret would have to reach the files of all nodes and operators. `TokensTest` has it as a known issue.

## Open requests

To ask a majority before each piece of a reply would cost a write for every 64 KiB. So a confirmed admission holds for one second from when it was asked for,
and `revoke` waits 1.1 s after it is durable. That needs clocks of about the same rate, and not of the same time.
A lease does not stop a member that is paused between its check and its call, so the leader checks the token again where a call takes effect.
