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

Copies of 0.5.0 have no mark, and an upgrade must keep their tokens. So the first start of a later release marks them, if the earlier one has used that data folder.

**What is left.** A disk that is put back to a snapshot keeps its mark, and so does an old folder that is moved away and back. If that happens to most members, nothing that they hold has heard of the revocation.
The same holds for a majority that serves on, cut off, beside a recovered catalog. The token then works until the copies are merged, or for good if the revocation lies in a damaged part of the only log that has it. `TokenHistoryTest` has the first as a known issue, and `TokenLedgerTest` the last.
A whole data folder of 0.5.0 that is put back looks like an upgrade, and keeps its tokens too. `TokensTest` has that as a known issue, with a folder whose marks it removes.

## Open requests

To ask a majority before each piece of a reply would cost a write for every 64 KiB. So a confirmed admission holds for one second from when it was asked for,
and `revoke` waits 1.1 s after it is durable. That needs clocks of about the same rate, and not of the same time.
A lease does not stop a member that is paused between its check and its call, so the leader checks the token again where a call takes effect.
