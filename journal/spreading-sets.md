# Spreading sets of clock values

## Problem

One thread is fast because arrivals at a marking merge before it is expanded ([clock sets](clock-sets.md)). Owners that
run freely expand each arrival as it comes, so the sets fall to pieces and the work grows with the group. The first
version (bd3bf26) took 47 s and about 1,000 processor seconds on 32 one-core machines, for a transfer line of 1.3e9
states that one machine explored in 85 s.

## Who owns a marking

A prototype ran 16 owners in turn on one thread, and added up the slowest owner of each round.

| Hash of | Rounds between admissions of new markings | All work, s | Slowest owners, s |
|---|---|---|---|
| Counters | 16 | 89 | 26 |
| Counters | 4 | 116 | 29 |
| Counters | none | 197 | 40 |
| Timed places | two settings | 153 and 220 | 23 and 28 |
| The whole marking | one setting | 203 | 25 |

Holding new markings back lets the old ones come to rest first, as one thread's queue does. The engine admits them after at most 8 rounds.

No ownership brought the slowest owners under about a third of one thread's time, even with free messages. A step that
changes the owner loses the sharing between its source's and its target's diagram, and the rounds are many and uneven.
**So the design's limit is about 3 times on 16 owners.** `PlaceSelection` hashes the places that cut the fewest edges.

## When an owner expands

Simulated on a small line, where one thread does 86 units of work:

| Order | Longest path | All work |
|---|---|---|
| Free running | 19.8 | 293 |
| Free running, but held back while little is pending | 21 to 25 | |
| Rounds, in which arrivals wait for the next round | 13.9 to 16.2 | 122 to 139 |

Then the 1.3e9 line on one-core machines. Their processors differed by up to 2x, and each figure is one run.

| Design | Commit | Machines | Seconds | Processor seconds |
|---|---|---|---|---|
| One owner | | 1 | 85 | 85 |
| Free running | bd3bf26 | 16; 32 | 63; 47 | about 1,000 on 32 |
| Rounds ended by the coordinator | f765184 | 22; 32 | 34 to 47; 31.5 | |
| Rounds ended by a quorum of owners | 22d27e0 | about 22 | 33 to 45 | 379 to 504 |
| **Rounds ended by each owner's neighbours** | d5142d5 | 8; 20 to 22 | 53; 31 to 37 | 248 to 301 |

A pallet line that takes 29 s on one machine took 17.5 s and 52 processor seconds on eight, against 29.6 s and 124 running freely.

With the coordinator's barrier, owners worked for a third of the time. Pauses of the JVM of 50 to 270 ms, on any one
member, held up all. I guessed that a quorum would hide them. It did, but the late owners' arrivals then came in pieces,
and the extra work ate the gain. Waiting for all neighbours is no faster than the barrier, but needs no round trip to the
coordinator, and does the least work, which is what counts when a night's tasks compete for cores. One-core nodes now use
the serial collector with large arrays allocated as old, which shortens the pauses.

## How many owners

A round sends a message for each pair of owners, so `ClockSetSpace.usefulOwners` grows with the square root of a round's work.

## A night that was not tuned to

Another seed makes a pallet loop of 2e9 states the largest line, and 73 revisions edit it. One thread needs about 10 minutes
for it, and 101 machines 2 minutes. Over 40 such tasks ran at once on 5 to 12 machines each, and from the third minute on they ran out of
memory one after another, while other machines' memory was mostly free. I guessed that groups grew too late, and lowered the
fill at which they grow from 70% to 45% (5985d36). They still ran out, no later than before, so that was undone. Shards are dealt by
work and not by memory, so that is the next thing to try.

## What is missed

The aim was 8 times on 32 machines; it is 2.7. A hot marking is not split, and the allocator still assumes a speed-up of
n^0.65, where these lines give about n^0.33. More would need less work for a set that crosses owners, for instance
diagram nodes that neighbours share by name.
