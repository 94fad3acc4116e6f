# Tokens

## The problem

Every engineer had the connection file, and so could join as a node, poison the store, or cancel another's job under no name.

## Who checks a token

| Option | Judgement |
|---|---|
| A signed token that any member checks alone | Needs a list of revocations on every member all the same, and a member that lags would admit a revoked token. |
| Ask the leader, and remember the answer for some seconds | `revoke` would return before it holds. |
| Ask the leader, confirmed by a majority | A write to the log for every request. |
| **Ask the leader; only a refusal is confirmed** | Chosen. It costs one hop. A deposed leader may admit a token for the second that it still believes to lead, and can then only show a stored result. |

`/alive` must not wait for a leader, so for it alone a token that was admitted within two minutes will do.

The stored hash covers the cluster's secret too. A new secret therefore ends the tokens that a thief of the old one has made, and another cluster's merged copy admits nobody.

## Revocations and merged copies

A flag in the token's record would lose against an older copy of that record, and would miss a token that another fork has made. Comparing times would trust clocks.
So records are only added. A token names the revocations of its owner that it came after, and counts only if those are all that exist. A union of two copies is then right in either order.
The price: a token made after a restore ends when a later disk brings back a revocation that it never saw.

## The file

It has the same fields as the operator's, with the token as `secret` and an empty key, so scripts that read `credentials.secret` work with either. The owner's name is in the token's text,
since a command computes its jobs' ids itself, and those cover the owner.
