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

A later run had a witness too, and a client that never repeats a request. With syncs of up to 2 s every submission succeeded, in two syncs' time. With 4 s about half got 503, since a write waits for the one before it, and the leader has 5 s. No lead was lost.

## Elections

An election had a fixed time too, so a leader that was lost during slow syncs got no successor until they ended.

| Option | Verdict |
|---|---|
| Vote in memory, which the guard makes safe | Not built. The candidate still holds Ratis's lock for its own sync, and its rivals' trial votes queue behind that. |
| Ask for the votes early, outside Ratis | Not built. The voters would have to be kept from standing meanwhile, which is a second protocol. |
| **Timeouts that follow the measured sync** | Built, as `ElectionPace`. A member without a leader times a sync, and gives an election three of them, up to 10 s. |

Ratis 3.3.0 fixes its timeouts at the start, except those of a first election. So the class sets that private flag by reflection, and fails at once under a Ratis that lacks it. `SlowSyncTest` fails if the flag has no effect.
On three real processes with syncs of 2.5 s, the first job after the leader's loss was taken after 24 s (one run).
A founder waits longer while a member elects slowly. With syncs of over about 5 s an election can still fail.

## A test that failed now and then

`SlowSyncTest` slept for ten syncs and then wanted a leader. It failed once on a busy machine. A trace of the syncs showed two causes.

- **A defect.** Ratis clears the flag whenever a member becomes a follower, as after a split vote. `ElectionPace` set it again only when a sync was slower than all before. Until then each election had the short timeouts, and failed.
  A busy machine makes a split vote likely. After elections that had failed, two of three runs had no leader in 60 s. The flag is now set at each look, and a further test has that case.
- **The test was wrong.** An election without any mishap takes eight syncs in a row: two for the votes, five for the new segment of the log, and one for the list of members. One split vote takes more than the two that were left.
  The test now waits as long as the others do, with the syncs slow throughout. Without the pace no election ends, so it still fails then.

## Waits that follow the disk

0.7.0 still had fixed times for requests, for a newcomer, and for calling a disk hung. With syncs of 4 s half of the submissions got 503 (N33), and `catalog recover` would have recovered a catalog that served.

| Wait | It now follows |
|---|---|
| A client's request, a confirmation of the lead, a survey | Four times the leader's last write, up to 24 s. The leader tells the followers that time with each call. |
| A snapshot, and a newcomer's calls | The follower's word that it is at work, as for appends. That includes the opening of its copy, which takes about 13 syncs. |
| The time after which a disk hangs | 30 s and 20 syncs, as `DiskPace` measures them |
| An election | Three syncs, now up to 30 s |
| A founding | 30 s, doubled at each try as before, and 40 syncs |

Only a write or a sync that has ended counts, and a sync only if two in a row were that slow. So a disk that hangs is given up after 30 s, as before. The first request after the disks have slowed can still get 503.

**A wrong guess** was that the calls' timeouts were all. With them mended, a stand-in still never joined at 4 s: Ratis gave it up after 20 s, while it was opening its copy.
And at 7 s each new leader called its own disk hung, since its first write takes five syncs.

Three members and a worker on real processes, with every sync of all four delayed. One run each, on a busy machine. No job or token was lost.

| Each sync takes | A submission | 503 of 9 | A new leader | A stand-in | The member has its place back | A cold start |
|---|---|---|---|---|---|---|
| 4 s | 4 to 8 s | 0 | 45 s | 205 s | 225 s | 176 s |
| 7 s | 11 to 14 s | The first 2 | 71 s | 319 s | 378 s | 321 s |
