# Dealing shards without a survey

## Problem

A timed search that resumed, or began under `--spread`, dealt its shards out in turn. That divides every group among the
owners, which then compute the same images. No survey undid it: the division is perfectly even, so no other looked better.

Sixteen owners took their rounds in turn on one thread of a shared machine. Each figure is one run.

| Plant | Dealt | Processor seconds | Slowest owners, s | Sent, MiB | Fullest owner, MiB |
|---|---|---|---|---|---|
| A pallet loop of 7.4e7 states | By shard | 59 | 3.4 | 162 | 83 |
| | By group | 23 | 1.8 | 83 | 36 |
| A transfer line of 7.9e7 states | By shard | 8.1 | 1.0 | 21 | 21 |
| | By group | 6.2 | 0.9 | 14 | 21 |

## Options

| Option | Verdict |
|---|---|
| Whole groups in turn | Not built. A group that is larger than a node would run out of memory at every resumption, however many nodes it got. |
| The map of the checkpoint | Not built. It was dealt by recent work, so it does not say what to move when the number of owners changes. |
| **Each shard's markings, saved in the manifest** | Chosen. `ShardDealer` then divides only the groups that are more than an owner's part. |

A checkpoint of spilled states has no weights, and is still spread by shard.

## Workers that own nothing

When those sixteen owners of the pallet loop gave everything to one, the other fifteen still held 21 to 31 MiB each, against
138 for the owner. They never collect, since they do no work, and they went on reporting the size of their last rounds. Such a
worker is now dismissed, and a new one joins if it is wanted. That frees caches which no collection would.
