# Saving a composition

## The problem

A composition saved nothing. On machines of which a third were replaced each minute, three of 130 s took 246 to 392 s in release 0.6.0. Even `TERM` threw the work away.

## What it saves

Time saturation can show the set that it has so far (`TimeSaturation.Milestones`). Every 15 s, or 15 times the cost of the last copy, the composition copies that set and the number of its layout into the store (`SavedCount`).
It does so once more when the count is complete, and when its node is stopped. Another composition of the same task takes the set as further starting points. All of them are reachable, so it ends with the same sets. It also skips the trials of other orders.

## What that gains

The work is in millions of the meter's units, for lines of 1e8 states. Each figure is one run.

| Line | Whole count | Left after a save at 30 to 40% | At 60 to 70% | At 90% |
|---|---|---|---|---|
| Safety | 6 | 6 | 4 | 2 |
| Transfer | 22 | 24 | 24 | 22 |

I had expected the rest of the count, and a little more. But the saved set does not say which of its parts were already closed, so all of it is ticked and fired once more. On the transfer line that costs as much as the whole count.
A complete count is loaded as it is, and then only its edges and properties are left. To gain on every line, a save would need the finished part of each open node too. That was not built.

A safety circuit of 4.8e10 states took 156 s on an overloaded machine, and 117 s from a save after 167 million units. Its 13 copies took 3.8 s each with their compression, which has since moved to another thread.
With all its workers stopped by `TERM` every 45 s, it ended with exact counts after 222 s. Each of the four hand-overs took 3 to 6 s.

## Under machines that are taken away

Three of nine workers were killed and replaced each minute, on a loaded machine. The composition of 3.1e11 states takes 191 s there when calm.
With victims drawn at random, it happened never to be hit, and took 192 s. That shows nothing. When its own worker was among the victims **every** minute, it had not ended after 7 minutes.
Each life had about 46 processor seconds, and going over the saved set again seems to take most of that. So saving does not bring a lone composition to 1.5 times its calm time.
[Further compositions](one-task-on-many-cores.md) on other machines should hide most losses, but the machine was too loaded to measure that.

The philosophers below now take 5 s.

## What it does not save

A plain net has no milestones, and saves only a complete count. The three compositions above were of philosophers, whose time goes into their relations, orders and paths, so they gain next to nothing.
