# Scheduling a night

## The problem

A night is thousands of tasks, from a millisecond to minutes, whose sizes are mostly unknown beforehand. The leader that
schedules them can be lost, and so can any worker.

## The design

The scheduler's state is soft. The catalog holds jobs, results and checkpoint entries; a new leader rebuilds the rest
from what the workers say when they open a session. A worker keeps each job and attempt, with its result, until it is
told to drop it, so a change of leader loses no running work. Sessions resend and order their messages, which leaves the
scheduler only two cases: a worker is in session, or all that it held is gone. No other design of this was built.

The next two sections are of the first scheduler, which restarted a task to change its group. [Sharing cores](sharing-cores.md)
has replaced it.

## When to move a task

At first any task moved once twice its cores were free. The log of a night with `--no-reuse` showed tasks going from 1 to
4, 8 and 16 nodes in the last seconds: reading a checkpoint on a new group takes about as long as exploring those
states there. Now the remaining states are guessed from the slope of the frontier, and a move must promise to end 1.25
times sooner. The same commit rests trials after a long one, and caps groups during a backlog.

8 revisions of a night with `--largest 1e8 --seed 105`, `--no-reuse`, 25 one-thread processes on one otherwise idle
machine of 32 virtual cores, each run on a new cluster, the two commits in turn:

| Rule | Commit | Wall time, s | Groups started |
|---|---|---|---|
| Move whenever the group doubles | ac114d2 | 87.1 (the host was contended), 74.9, 64.4 | 12 and 10 in the last two |
| Move when it pays | 1ecb81a | 60.5, 54.7, 58.9 | 7 and 6 in the last two |

## Largest first

Without reuse the store gives no sizes, so a night's largest tasks started whenever they arrived, and its end was spent moving them.
But revisions are alike. The leader now remembers how large the tasks of each shape have been during its lead, running ones included,
and queues by that (`dd48fed`). A task that resembles none goes first, so the first revisions scout for the rest.

A move now also pays for its handover, and a group of n cores counts as n^0.75. No task moves while a similar one shows it to be nearly
done (`dd521ff`). [Separate machines](separate-machines.md#7-large-tasks-that-started-late) has the figures.

Expecting twice its states of every task whose frontier has not begun to fall was tried and left out. In 16 simulated nights it used
91.1% of the cores against 90.9%.

## When to give a node up

With a fixed 3 s, 100 processes on a machine with a load of 100 lost two live nodes in one night. The limit is now three
times the longest recent delay of any heartbeat, between 3 and 8 s, and the disk is read off the heartbeat's thread.
400 processes at a load of 250 then lost none. A kill that breaks a group's links is noticed by the group at once; its
next attempt starts 1.2 s later, by when the dead node has fallen quiet and is passed over.

## Wrong guesses

- The simulation first gave each attempt a core of its own even on an overbooked node, and reported efficiencies above
  1. Once attempts shared cores, three of its tests failed: trials slowed another owner's job, one unbounded job held
  half of the cluster for good, and a task moved before all new nodes had joined. The scheduler was changed for each.
- After a change of leader, a task of 88 million stored states resumed on one node, since its size had been lost with
  the leader. That cost 12 s. Each checkpoint entry now records the size and the group.
- Drawing new nodes after every failure moved a task away from its own checkpoint files. Now only repeated failures do.
- 24 bytes a state was far too careful: three nodes of 256 MiB held 195 million states of a generated line.

The simulation still has no cost for forming a group or reading a checkpoint, so it says nothing of speed-up. It
passed 100,000 seeds at `449cb25`.
