# Keeping the leader at 1,000 nodes

On [separate machines](separate-machines.md), one-core catalog members replaced their leader 17 times in two minutes.

## Reproducing it

Five member processes were each pinned to one core, beside busy loops that left them a quarter or a seventh of it. 1,000 real
nodes ran in ten JVMs on nine other cores, with TLS forced on over loopback. Other work kept the machine busy (load 36 to 179
on 32 cores), and each figure is one run. There was no tunnel, so a packet cost less than on those machines.

| | Before (`1d06273`) | After (`eff0db8`; the last two rows `2a002c8`) |
|---|---|---|
| The leader is killed; members have a quarter of a core | 5 leaders; all nodes back after 29 s | 1 leader; 5 s |
| Half of the nodes are paused for 20 s | Back 5 s later | Back within 1 s |
| All members are paused for 12 s, so that every node dials again; a seventh of a core | 5 leaders; settled after 36 s | 1 leader; 11 s |
| An idle leader's share of a core | 26% | 11% |

Afterwards a group of 990 also finished Kanban-PT-00005 with the right count when 300 of its nodes were paused for 14 s, and when
the leader was killed. In the second run it did not have to restart.

## Causes

1. **One I/O thread.** Topics had their own links, but Raft's messages waited for the thread behind every handshake and heartbeat.
2. **A new leader dialed every node,** since links carried messages one way. That is 1,000 handshakes, begun at once, on cold code.
3. **Nodes without a leader asked three times a second,** and followers passed each request on. Every lost lead started this again.
4. **A handshake that took 6 s was begun again,** at the end of the same queue.
5. **Five messages a second for each idle node.** Two were the links' own signs of life.

The first two follow from the code and from leaders that fell with under ten nodes joined. The fixes were not measured apart.
The first lost lead of the original run was not reproduced. The likely cause is that `--spread 990` took in the leader as soon as
a few other nodes were late.

## What was done

- The catalog has its own I/O thread. Its links announce themselves by their first byte, and move there before their handshake.
  Only accepting the connection is still shared.
- The leader answers on the link that the node opened. It dials a node once, for its first session, so that a wrong `--host`
  still keeps a node out.
- Nodes greet each member every 15 s. A new leader calls them over those links, so their own search can be slow.
- Any frame counts as a sign of life. Heartbeats are up to 1 s further apart in a large cluster, which also adds 1 s to noticing
  a dead node. Coordinators keep the quick pace, since groups grow by their progress.
- A connection that was accepted gets 20 s for its handshake, and resends wait twice as long each time.

In a night of 300 revisions, a third of the samples of the leader's thread were in listing the usable nodes, once for each batch
of events. The list is now kept for 100 ms. A new leader also sent every node a new choice of store nodes twice a second while they
returned, and now sends one.

## Not built

- **Longer or growing election timeouts.** Ratis fixes them when it starts, and every dead leader would cost more. With its own thread
  the catalog held no needless election in any run.
- **Pacing at the acceptor, and resumed TLS sessions.** A change of leader now needs no handshake. Where all links must be
  opened again, the time goes into work that is never thrown away.

Two guesses were wrong. A group's 990 names go only to its coordinator, and not through the leader to each member. Pauses for
garbage collection were under 0.3 s under load, and 0.5 s at a member's start.

## Two nodes of one name

The address tells a namesake from a restart: a node that returns at its address replaces its session at once, and one at another
address waits until the holder is given up. The refused node keeps asking, and does not exit. A node that has moved cannot be told
from a namesake until some seconds have passed, and to exit wrongly would need an operator.
