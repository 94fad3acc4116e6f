# Spreading sets of clock values

## Problem

One thread is fast because arrivals at a marking merge before it is expanded ([clock sets](clock-sets.md)). Owners that
run freely expand each arrival as it comes, so the sets fall to pieces and the work grows with the group. The first
version (bd3bf26) took 47 s and about 1,000 processor seconds on 32 one-core machines, for a transfer line of 1.3e9
states that one machine explored in 85 s. With rounds (6543d02) that line took 46 s on 64 machines, and a pallet loop of 2e9 states 130 s.
The aims were 12 and 10 s.

All runs below are on one-core machines whose processors differ by up to 2x, and each figure is one run. *Work* is counted in
words of new diagram nodes. A word takes about 60 ns in large sets, and 200 ns in small ones.

## What a round costs

A small C program sent one message from every machine to every other:

| Machines | 2 | 4 | 8 | 16 | 64 |
|---|---|---|---|---|---|
| Round, ms | 0.6 | 1.2 | 3.0 | 6.8 | 27 |
| Of that busy, ms | 0.2 | 0.6 | 1.5 | 3.5 | 15 |

A message costs 0.22 ms of processor time, and a byte 4.5 ns. So batches take hops, as in Bruck's exchange: 64 owners send 9 messages
a round, and not 63. The same messages say that a stage has ended, and carry the round's largest work. A link names a node that it has
sent before by a number, which saves 20 to 35% of the bytes.

## Who owns a marking

| Owner by | Transfer line, 1.3e9 states | Pallet loop |
|---|---|---|
| The whole marking | | 2.3 times the work, since every owner computes the same images |
| Places that cut few edges (6543d02) | 31 to 46 s on 20 to 64 | 130 s on 64 |
| Buffers alone (b1b5dbe) | 46 s on 14, 45 s on 24; a quarter of the bytes | Not run |
| Marked timed places, groups cut into 8 pieces an owner (b1b5dbe) | 71 s on 8, cold | |
| **Marked timed places, whole groups** | 65 s on 10, cold; 44 s warm; 38 s with the admission below | 64 s on 16, cold |

Buffers are as good for the transfer line, but a model need not have any. Whole groups suit every model, and need no sample of edges.

## When an owner expands

| Order | Commit | Result |
|---|---|---|
| Free running | bd3bf26, b1b5dbe | At least 2.5 times the work |
| Rounds ended by the coordinator | f765184 | Owners worked for a third of the time |
| Rounds ended by a quorum | 22d27e0 | The late owners' sets came in pieces, and the extra work ate the gain |
| Rounds that wait 2 or 10 ms for a late owner | b1b5dbe | Likewise: at least 2.5 times the work |
| **Strict rounds** | | 1.5 times the work of one owner, for any number of them |

## When new markings join

Holding new markings back lets the old ones come to rest first. It saves work, and costs rounds. On one owner, a scanned controller
does 6 times the work without it, and a safety circuit twice.

| Admission, on 11 to 26 machines | Transfer line, s | Pallet loop of 2.8e8, s | Vehicles, s | Supervisor, s |
|---|---|---|---|---|
| When repeated work has halved | over 42 | 38 to 42 | 19 | 35 to over 42 |
| Always | over 70, cold, at 4 times the work | 26 | | |
| Also always while repeated work is under 3 times the new | 42 | 34 | 13 | over 42 |
| **And markings found in an admitting round join it** | 38 | 38 | 13 | 32 |

One owner alone still waits for full rest: the third rule cost it up to a quarter more work on lines with large sets.

## How many owners

| Machines | 1 | 2 | 4 | 5 | 10 | 14 | 20 | 25 | 36 |
|---|---|---|---|---|---|---|---|---|---|
| Transfer line of 1.3e9, cold, s | 80 | 86 | 82 | | 65 | | | | |
| Transfer line of 1.9e9, s | 77 | | | | 51 | | 44 | | 38 |
| Pallet loop of 2.8e8, s | 66 | | | 46 | | 42 | | 38 | 41 |
| Scanned controller of 6.3e8, s | 84 | over 100 | over 100 | | | | | | |

The controller has 12,800 rounds of 7 ms, and lost on every group from 2 to 16. So a search stays alone until its rounds suit 9 owners, and
then takes the square root of its work.

The same rule suits the threads of one machine. Spreading from 2 owners on gained up to 14% on large plants with 4 and 16 threads, and 23% on one run of a dairy, but took a scanned controller
from 6.0 to 9.2 s. Also asking for an eighth of the work took it to 15 s, and a bottling line from 4.0 to 17 s. These are single runs at 5140e70.

Rebalancing whenever it promised 15% moved shards every 1 to 3 s, for 0.2 to 0.6 s each, and the new owners had to compute their
images again. Never rebalancing left a slow machine to set the pace. Moves are now further apart as the search grows older.

## Pausing together

A log of every owner's rounds showed two losses that the averages hid. Owners collected their diagrams at different times, and each
collection held up the whole group: 3 to 9 s of a search. And owners that were told to hold stopped in different rounds. States that got a
round ahead stayed ahead, so the largest pallet loop had 1.2e8 to 1.4e8 visits, where one owner has 1.0e8.

Now the summary of a round decides both for all. That loop went from 51 s to 36 to 40 s on 16 machines, with 9.9e7 visits. A transfer line of 1.9e9
states does a fifth less work, in the same 36 s.

My first version (f2b468a) let an owner hold only if the summary said so *and* it had been told itself. One that the order reached late began
a round alone, and waited 5 s a hop. On machines whose hosts were busy, that made runs of 54, 73 and 86 s. Owners now count the orders, and
`HoldingTest` fails without that. Owners can still stop in different rounds after a wait has run out, since the late owner's summary is then missing. The test's seed 51
shows that if its search also scouts: a message there takes over 5 s.

## Where the rest goes

The same loop on 16 machines, 38 s in all, in about 1,050 rounds:

| | Seconds |
|---|---|
| The mean owner's processor time, 38% of it for batches | 12 |
| More for the busiest owner of each round | 5 |
| Links and the host taking the core from it | 6 |
| Round trips. Half of the rounds are nearly empty. | 7 |
| The start on one owner, checkpoints and moves | 7 |

No one of these is large, and no setting moved the sum. One run each, against 38 s, where equal runs differ by 2 s:

| Setting | Seconds |
|---|---|
| No compression: 3.8 GB for 1.7 | 37 |
| Each round's markings sorted by group | 37 |
| One hop, with 15 links an owner | 39 |
| Groups cut to a quarter of an owner's part | over 44 |
| Moves 0.15 of the search's age apart, for 0.4, and owners down to a quarter of the mean speed | 39 |
| Moves 0.8 of it apart | 38 |

A loop of 1.2e10 states on 58 machines gave the same lesson. It took 62 and 72 s as it is, 67 s with moves 0.15 of its age apart, 68 s with two hops
for three, and 72 s with both. Right after a move, the busiest owner still had 1.3 to 1.5 times the mean time: a group's part of the work changes faster than it
can be measured. About 900 of its 1,450 rounds are nearly empty, and take 10 s. Running those freely was not tried, since states that get ahead stay ahead.

## Two searches on each node

An owner waits for over half of its time, so I expected a second search on the same core to be nearly free. Two node processes on each of
18 machines tried that, with 1,100 MB each. Seconds for copies of that loop, one run each:

| Searches | One to a machine | Two to a machine, in groups twice as large |
|---|---|---|
| 2 | 70 and 75, on 8 each | 81 and 82, on 16 each |
| 4 | 88 to 121, on 4 each | 121 to 142, on 8 each |

Smaller groups win. An owner that shares its core is late for its round whenever the other search has the core, and then its whole group
waits. The kernel shared the cores here. Letting a search keep the core until its round's work is sent was not tried.

## Wrong guesses

- I took messages for the limit, and built the hops first. On 10 machines the slowest owner of each round adds up to 26 s of expanding and
  9 s of batches, of 40 s. The round trips are most of the rest.
- A simulation on one thread promised 5.5 times on 16 owners with no holding back, at no extra work. Machines did 4 times the work in that
  setting, with a later version of the engine. I did not find out why.
- Cold compilers cost a third of the time, since a waiting owner warms up slowly. For an hour I compared cold groups with the warm figures of 6543d02.
- I expected lack of credit to break rounds up. It never ran out.

## What is missed

A pallet loop gains 3 times from 16 machines, where 8 times was the aim. The transfer line gained 2 times until one owner alone became twice as
fast ([large sets](large-sets.md)), and now gains 1.2. On 64 machines the two lines of the problem take 17 to 19 and 29 to 34 s. Three losses multiply. Owners do 1.5 times the work, since they share no
nodes and no memos. Writing and reading sets adds half of that again. And a round's work lies in a few large sets, so that its
busiest owner does 1.7 times the mean on 10 machines, and more on more. Splitting one marking's set between owners was not tried.

Pricing a move at 1 s in the allocator, and not 0.4 s, gave one night of 39 s against 43 to 46 s. It also slowed a group's first growth, and one run
shows little, so it was undone.

A bottling line has 300,000 rounds of about a dozen moves each for 1e8 states, and is [spread in another way](deep-graphs.md).
