# Keeping the lead while syncs are slow

## The problem

A follower answers the leader's call only after its sync, and takes one call at a time. Once syncs took longer than an election's timeout, Ratis's leader heard no majority and stepped down.
A vote needs syncs too, so nobody was elected until the disks were quick again. `SlowSyncTest` marked that as open.

## The options

| Option | Verdict |
|---|---|
| Longer timeouts | Not built. Every lost leader would cost that much more. |
| Heartbeats beside the append | Not built. Ratis 3.3.0 can acknowledge an entry before its sync if calls overlap. |
| **The leader asks the follower, outside Ratis, whether it is writing its entries** | Built, as `SyncWait`. A yes counts as a sign of life, and the call may then take up to 30 s. After those the follower says no. |

A plain "are you there" would not do: a lost call would then be awaited for 30 s. Only the time at which a leader gives up changes. A write or a confirmation still needs the syncs of a majority,
which `SyncBeforeAcknowledgementTest` checks as before. A leader whose followers' disks both hang now gives up after 30 s instead of 2, and nobody else could lead meanwhile.

## Measured

Three members on real processes, with every `fsync` delayed. One client submitted for 40 s, one job at a time. This is one run of each, on a busy machine. All acknowledged jobs had the right result.

| Each sync takes | Jobs acknowledged by 0.6.0, and leads lost | Now |
|---|---|---|
| 2.5 s | 0, 1 | 9, 0 |
| 4 s | 0, 1 | 6, 0 |

## What stays open

An election still has a fixed time, so a leader that is lost during slow syncs gets no successor until they end. `SlowSyncTest` marks that. A vote would need the same question, and a candidate that waits for its answer.
